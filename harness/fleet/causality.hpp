// Catches a host that was skipped, without trusting any two clocks to agree.
//
// Run time is the director's monotonic clock. The director hears of a free after it happened, so the time of
// hearing is an upper bound on it. A member hears the director's time after it was read, so that time plus
// what has passed on the member's own clock is a lower bound on the present. If a member had not applied
// position p at a lower bound that is later than the upper bound of p's free, it was skipped.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <vector>

namespace gracetree::fleet {

using Nanoseconds = std::int64_t;

inline constexpr Nanoseconds kMillisecond = 1'000'000;
inline constexpr Nanoseconds kSecond = 1'000 * kMillisecond;

inline Nanoseconds monotonic_now() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}
inline double to_seconds(Nanoseconds time) { return static_cast<double>(time) / kSecond; }

// A member's knowledge of the director's clock.
class DirectorClock {
 public:
  void heard(Nanoseconds director_time, Nanoseconds local_time);
  // The director's clock showed at least this at `local_time`. Needs one call of heard().
  [[nodiscard]] Nanoseconds at_least(Nanoseconds local_time) const;

 private:
  std::optional<Nanoseconds> director_time_;
  Nanoseconds local_time_ = 0;
};

// How far frees are known to have come, over the director's time.
class FreeFrontier {
 public:
  // `now` never decreases.
  void heard(std::uint64_t freed_through, Nanoseconds now);
  [[nodiscard]] std::uint64_t latest() const { return steps_.empty() ? 0 : steps_.back().position; }
  // Whether some host had certainly freed `position` by `time`.
  [[nodiscard]] bool was_freed(std::uint64_t position, Nanoseconds time) const;

 private:
  struct Step {
    std::uint64_t position;
    Nanoseconds time;
  };
  std::vector<Step> steps_;
};

}  // namespace gracetree::fleet
