// An open-loop schedule: events fall due at fixed times, whether or not earlier ones were served.
#pragma once

#include <cmath>
#include <cstdint>

#include "harness/runner/clock.hpp"

namespace gracetree::workload {

class Schedule {
 public:
  // Nothing ever falls due.
  Schedule() = default;

  // `per_second` events in [begin, end), in clumps of `clump`. The first clump comes `offset` (0 to 1) of an
  // interval after `begin`, so that several schedules can interleave.
  Schedule(Time begin, Time end, double per_second, double offset = 0, std::uint32_t clump = 1)
      : begin_(begin), end_(end), offset_(offset), clump_(clump) {
    if (per_second <= 0) return;
    interval_ns_ = 1e9 * clump / per_second;
    seek(0);
  }

  // When the next event falls due, or kNever.
  Time next() const { return next_; }
  bool due(Time now) const { return next_ <= now; }
  // The number of the next event, from 0.
  std::uint64_t index() const { return served_; }
  void advance() { seek(served_ + 1); }
  // Gives up the events that fell due before `time`.
  void skip_to(Time time) {
    if (next_ < time) seek(std::max(served_, count_before(time)));
  }

  // How many events fall due before `time`.
  std::uint64_t count_before(Time time) const {
    if (interval_ns_ == 0 || time <= begin_) return 0;
    const auto elapsed = static_cast<double>((std::min(time, end_) - begin_).count());
    return static_cast<std::uint64_t>(std::max(0.0, std::ceil(elapsed / interval_ns_ - offset_))) * clump_;
  }

 private:
  void seek(std::uint64_t event) {
    served_ = event;
    const std::uint64_t clumps = event / clump_;
    const double after_ns = (static_cast<double>(clumps) + offset_) * interval_ns_;
    const bool inside = after_ns < static_cast<double>((end_ - begin_).count());
    next_ = inside ? begin_ + Clock::duration(static_cast<std::int64_t>(after_ns)) : kNever;
  }

  Time begin_{};
  Time end_{};
  Time next_ = kNever;
  double interval_ns_ = 0;
  double offset_ = 0;
  std::uint64_t served_ = 0;
  std::uint32_t clump_ = 1;
};

}  // namespace gracetree::workload
