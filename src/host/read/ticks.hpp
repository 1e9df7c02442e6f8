// The kernel's periodic tick, which is when it takes a core from one CPU-bound thread for another.
//
// Linux ticks on every busy core at once, at whole multiples of the period on the monotonic clock. Where it
// does not (nohz_full, skew_tick, a time namespace), no tick is seen, and attempts grow rare.
#pragma once

#include "host/os/os.hpp"

namespace gracetree::host {

class Ticks {
 public:
  // A tick may interrupt this much before its time.
  static constexpr Duration kEarliest = 3us;

  // The next tick that is worth waiting for.
  Instant after(Instant time) const noexcept;
  // Spins from `time` until the tick has been and gone. Returns the time for which the thread did not run.
  Duration sit_out(Instant tick, Instant& time) noexcept;

 private:
  Duration period_ = tick_period();
  int skipped_ = 0;  // after each one that is waited for
};

}  // namespace gracetree::host
