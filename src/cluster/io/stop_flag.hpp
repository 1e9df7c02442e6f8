// Lets one thread cut short another's sleeps.
#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>

namespace gracetree::cluster {

class StopFlag {
 public:
  void raise() {
    const std::lock_guard lock(mutex_);
    raised_ = true;
    changed_.notify_all();
  }

  [[nodiscard]] bool raised() const {
    const std::lock_guard lock(mutex_);
    return raised_;
  }

  /// False if the flag is raised.
  bool sleep(std::chrono::milliseconds duration) const {
    std::unique_lock lock(mutex_);
    return !changed_.wait_for(lock, duration, [this] { return raised_; });
  }

  /// Sleeps for one `period`, and for more while `is_idle`, up to `longest` in all. False if the flag is
  /// raised.
  template <class IsIdle>
  bool rest(std::chrono::milliseconds period, std::chrono::milliseconds longest, IsIdle is_idle) const {
    for (auto slept = period; sleep(period); slept += period) {
      if (period.count() == 0 || slept + period > longest || !is_idle()) return true;
    }
    return false;
  }

 private:
  mutable std::mutex mutex_;
  mutable std::condition_variable changed_;
  bool raised_ = false;
};

}  // namespace gracetree::cluster
