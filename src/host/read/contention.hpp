// Whether threads outside the domain's timetable take much of a core. They may be other programs, or the
// readers of another domain. Advice only, so a lost update does no harm.
#pragma once

#include <algorithm>

#include "host/os/atomics.hpp"
#include "host/os/clock.hpp"

namespace gracetree::host {

class Contention {
 public:
  static constexpr Duration kLongest = 1s;  // from the last sign of it

  bool at(Instant time) const noexcept { return time < until_.load(kRelaxed); }
  // For a reader that the kernel keeps preempting.
  void confirm(Instant time) noexcept {
    until_.store(std::max(until_.load(kRelaxed), time + kShortest), kRelaxed);
  }
  // For a reader that was woken, and then waited for a rival to leave the core. Such waits show contention
  // once they fill an eighth of the time, beyond an allowance for a burst.
  void count_wait(Duration wait, Instant time) noexcept {
    const Instant from = std::max(until_.load(kRelaxed), time - kWeight * kAllowance);
    until_.store(std::min(from + kWeight * std::min(wait, kLongest), time + kLongest), kRelaxed);
  }

 private:
  static constexpr Duration kShortest = 100ms;
  static constexpr Duration kAllowance = 10ms;
  static constexpr int kWeight = 8;

  std::atomic<Instant> until_;
};

}  // namespace gracetree::host
