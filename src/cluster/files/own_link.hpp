// Tells whether this member's own link is why files come slowly. Leaving a source for another then gains
// nothing, and loses part of a chunk. It may lose the whole file, which only that source's stream still pins.
#pragma once

#include <chrono>
#include <mutex>

namespace gracetree::cluster {

/// Thread-safe.
class OwnLink {
 public:
  using Time = std::chrono::steady_clock::time_point;

  /// A source was left in the middle of a chunk.
  void note_slow_source(Time now) {
    const std::lock_guard lock(mutex_);
    slow_sources_ = recent_slow_sources(now) + 1;
    slow_at_ = now;
  }

  void note_chunk(std::size_t bytes, Time::duration took, Time now) {
    const std::lock_guard lock(mutex_);
    slow_sources_ = took < kFastByte * static_cast<std::int64_t>(bytes) ? 0 : recent_slow_sources(now);
    slow_at_ = now;
  }

  [[nodiscard]] bool is_slow(Time now) const {
    const std::lock_guard lock(mutex_);
    return recent_slow_sources(now) >= 2;
  }

 private:
  static constexpr std::chrono::microseconds kFastByte{1};
  static constexpr std::chrono::seconds kMemory{60};

  [[nodiscard]] unsigned recent_slow_sources(Time now) const {
    return now - slow_at_ < kMemory ? slow_sources_ : 0;
  }

  mutable std::mutex mutex_;  // Guards the rest.
  unsigned slow_sources_ = 0;
  Time slow_at_;
};

}  // namespace gracetree::cluster
