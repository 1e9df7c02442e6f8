// Tells a reader that polls from one that blocks while it is busy, as a server does in recv().
//
// Only a poller may take turns. A reader that blocked in its turn would leave the core idle, and the others
// asleep beside it. The kernel's count of the thread's sleeps decides, and is read only where a turn is due.
#pragma once

#include <algorithm>

#include "host/os/clock.hpp"

namespace gracetree::host {

class SleepHabit {
 public:
  // Whether the last verdict was that the reader blocks, and still holds.
  bool blocks(Instant time) const noexcept { return time < judged_ + verdict_lasts_; }

  // Gives a new verdict, from the kernel's count.
  void judge(long count, Instant time) noexcept {
    const long slept = count_ == kUnknown ? 0 : count - count_;
    strikes_ = slept == 0 ? 0 : strikes_ + slept;
    if (verdict_lasts_ == 0ns) {
      verdict_lasts_ = strikes_ >= kStrikes ? kShortestVerdict : 0ns;
    } else {
      const bool goes_on = slept * kLongestSpell >= time - judged_;
      verdict_lasts_ = goes_on ? std::min(2 * verdict_lasts_, kLongestVerdict) : 0ns;
      strikes_ = 0;
    }
    count_ = count;
    judged_ = time;
  }
  // The sleeps up to this count were the library's own.
  void excuse(long count) noexcept { count_ = count; }
  // A poller may sleep while it is idle, since it hands its turn on first.
  void excuse_idle_spell() noexcept { count_ = verdict_lasts_ == 0ns ? kUnknown : count_; }

 private:
  static constexpr long kUnknown = -1;
  static constexpr long kStrikes = 3;              // sleeps in successive turns. Fewer may be page faults
  static constexpr Duration kLongestSpell = 20ms;  // between the sleeps of a reader that blocks, on average
  static constexpr Duration kShortestVerdict = 20ms;
  static constexpr Duration kLongestVerdict = 640ms;

  long count_ = kUnknown;
  long strikes_ = 0;
  Instant judged_{};
  Duration verdict_lasts_{};  // 0 for a poller
};

}  // namespace gracetree::host
