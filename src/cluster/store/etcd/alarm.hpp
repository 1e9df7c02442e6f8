// Wakes a thread that has work only while something is wrong.
#pragma once

#include "cluster/io/stop_flag.hpp"

namespace gracetree::cluster::etcd {

/// Thread-safe. One thread waits.
class Alarm {
 public:
  void ring() {
    const std::lock_guard lock(mutex_);
    rung_ = true;
    changed_.notify_one();
  }

  void stop() {
    stop_.raise();
    ring();
  }

  /// Returns once the alarm has rung since the last return. False after stop().
  bool await() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return rung_; });
    rung_ = false;
    return !stop_.raised();
  }

  /// Only stop() cuts it short, and then it returns false.
  bool sleep(std::chrono::milliseconds duration) const { return stop_.sleep(duration); }
  [[nodiscard]] bool stopped() const { return stop_.raised(); }

 private:
  StopFlag stop_;
  std::mutex mutex_;
  std::condition_variable changed_;
  bool rung_ = false;
};

}  // namespace gracetree::cluster::etcd
