// Writes to a disk for a thread that must go on if the disk hangs.
#pragma once

#include <future>
#include <string>

#include "cluster/io/thread.hpp"
#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {

/// A disk counts as hung while one call to it has lasted this long.
inline constexpr std::chrono::milliseconds kDiskHangsAfter{1000};

/// Runs one write at a time, on another thread. The destructor waits for it.
class TimedWrite {
 public:
  /// Throws what `write` throws, or Error if the disk hangs. In that case the write may still take effect,
  /// and a later call with the same `contents` takes its result, so that retries succeed on a slow disk.
  /// Unless it `waits`, it also throws Error while a write is merely under way.
  template <typename Write>
  void run(const std::string& contents, Write write, bool waits = true) {
    if (result_.valid()) require_end(waits);
    if (!result_.valid() || contents != contents_) {
      const SignalsBlocked blocked;
      result_ = std::async(std::move(write));  // On this thread, if the system has no other.
      contents_ = contents;
      hangs_at_ = Clock::now() + kDiskHangsAfter;
      require_end(waits);
    }
    std::exchange(result_, {}).get();
  }

  [[nodiscard]] bool has_left_one_behind() const { return result_.valid(); }

  /// Waits for a write that run() has left behind, and forgets it.
  void finish() {
    if (result_.valid()) std::exchange(result_, {}).wait();
  }

 private:
  using Clock = std::chrono::steady_clock;

  void require_end(bool waits) const {
    if (result_.wait_until(waits ? hangs_at_ : Clock::now()) == std::future_status::timeout)
      throw Error("the disk does not answer");
  }

  std::shared_future<void> result_;
  std::string contents_;
  Clock::time_point hangs_at_;
};

}  // namespace gracetree::cluster
