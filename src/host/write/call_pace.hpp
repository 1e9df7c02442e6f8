// Whether a writer retires often enough to own its queues. Sharing costs each call several cache misses, and
// owning takes memory. So the larger the pool, the quicker the calls must come. Either choice is safe.
#pragma once

#include <utility>

#include "host/os/clock.hpp"

namespace gracetree::host {

class CallPace {
 public:
  // `queues` is the size of the pool, in both of these.
  bool earns_queue(std::size_t queues) const noexcept {
    return quick_calls_ == kQuickCallsToOwn || queues < kLargePool;
  }
  void note_shared_call(Instant time, std::size_t queues) noexcept {
    const Duration gap = time - std::exchange(last_call_, time);
    quick_calls_ = gap < (queues < kHugePool ? kQuickInLargePool : kQuickInHugePool) ? quick_calls_ + 1 : 0;
  }

 private:
  static constexpr std::size_t kLargePool = 96;
  static constexpr std::size_t kHugePool = 512;
  static constexpr Duration kQuickInLargePool = 20ms;
  static constexpr Duration kQuickInHugePool = 1ms;
  static constexpr unsigned kQuickCallsToOwn = 32;

  Instant last_call_{};
  unsigned quick_calls_ = 0;  // in a row
};

}  // namespace gracetree::host
