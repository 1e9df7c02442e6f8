// Tells other threads that a call to the disk has not returned.
#pragma once

#include <algorithm>
#include <list>
#include <mutex>

#include "cluster/io/timed_write.hpp"

namespace gracetree::cluster {

/// Thread-safe.
class DiskWatch {
  using Clock = std::chrono::steady_clock;

 public:
  /// Exists while its thread may be waiting for the disk.
  class Work {
   public:
    explicit Work(DiskWatch& watch) : watch_(watch) {
      const std::lock_guard lock(watch_.mutex_);
      moved_at_ = watch_.works_.insert(watch_.works_.end(), Clock::now());
    }
    ~Work() {
      const std::lock_guard lock(watch_.mutex_);
      watch_.works_.erase(moved_at_);
    }
    Work(const Work&) = delete;
    Work& operator=(const Work&) = delete;

    void note_progress() const {
      const std::lock_guard lock(watch_.mutex_);
      *moved_at_ = Clock::now();
    }

   private:
    DiskWatch& watch_;
    std::list<Clock::time_point>::iterator moved_at_;
  };

  [[nodiscard]] bool hangs() const {
    const auto limit = Clock::now() - kDiskHangsAfter;
    const std::lock_guard lock(mutex_);
    return std::ranges::any_of(works_, [&](Clock::time_point moved_at) { return moved_at < limit; });
  }

 private:
  mutable std::mutex mutex_;
  std::list<Clock::time_point> works_;  // When each last moved.
};

}  // namespace gracetree::cluster
