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

 private:
  mutable std::mutex mutex_;
  mutable std::condition_variable changed_;
  bool raised_ = false;
};

}  // namespace gracetree::cluster
