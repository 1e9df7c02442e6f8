#include "host/read/ticks.hpp"

#include <algorithm>
#include <utility>

namespace gracetree::host {
namespace {

constexpr Duration kLatest = 15us;
constexpr Duration kShortestInterrupt = 700ns;
constexpr int kMostSkipped = 255;

}  // namespace

Instant Ticks::after(Instant time) const noexcept {
  return Instant{(time.time_since_epoch() / period_ + 1 + skipped_ / 2) * period_};
}

Duration Ticks::sit_out(Instant tick, Instant& time) noexcept {
  Duration away{};
  while (time < tick + kLatest) {
    const Instant before = std::exchange(time, now());
    if (time - before < kShortestInterrupt) continue;
    away += time - before;
    if (time > tick) {
      skipped_ = 0;
      return away;
    }
  }
  skipped_ = std::min(2 * skipped_ + 1, kMostSkipped);
  return away;
}

}  // namespace gracetree::host
