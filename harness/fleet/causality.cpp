#include "harness/fleet/causality.hpp"

#include <algorithm>
#include <cstdlib>

namespace gracetree::fleet {
namespace {

// NTP slews a monotonic clock by at most 500 parts in a million, and two clocks may be slewed apart.
constexpr Nanoseconds kDriftDivisor = 1'000;

}  // namespace

void DirectorClock::heard(Nanoseconds director_time, Nanoseconds local_time) {
  if (director_time_ && at_least(local_time) >= director_time) return;
  director_time_ = director_time;
  local_time_ = local_time;
}

Nanoseconds DirectorClock::at_least(Nanoseconds local_time) const {
  const Nanoseconds passed = local_time - local_time_;
  return director_time_.value_or(0) + passed - std::abs(passed) / kDriftDivisor;
}

void FreeFrontier::heard(std::uint64_t freed_through, Nanoseconds now) {
  if (freed_through > latest()) steps_.push_back({freed_through, now});
}

bool FreeFrontier::was_freed(std::uint64_t position, Nanoseconds time) const {
  const auto first = std::partition_point(steps_.begin(), steps_.end(),
                                          [position](const Step& step) { return step.position < position; });
  return first != steps_.end() && first->time <= time;
}

}  // namespace gracetree::fleet
