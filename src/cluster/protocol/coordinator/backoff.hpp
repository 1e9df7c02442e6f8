// Lengthens the timeouts of a coordinator that keeps losing the root's seat while it is starved of CPU.
//
// A takeover is work: the new root replays the log, and every host sends its records again. On starved
// coordinators that alone makes each new root late enough to be replaced. One that has a core keeps the usual
// timeouts, and so still replaces a starved root in time. Nothing here decides what is freed.
#pragma once

#include <algorithm>

#include "cluster/protocol/turn.hpp"

namespace gracetree::protocol {

class Backoff {
 public:
  /// The share of the last moments that the coordinator spent waiting for a core.
  void note_core_wait(double share, Time now) {
    if (now - crowded_at_ > kForgottenAfter) doublings_ = 0;
    if (share >= kCrowded) crowded_at_ = now;
    if (share >= kStarved) starved_at_ = now;
    is_crowded_ = now - crowded_at_ < kLately;
  }

  void note_lost_seat(Time now) {
    if (now - starved_at_ < kLately) doublings_ = std::min(doublings_ + 1, kMostDoublings);
  }

  [[nodiscard]] Duration stretch(Duration timeout) const {
    return is_crowded_ ? timeout * (1 << doublings_) : timeout;
  }

 private:
  /// A standby has less to do than a root, so it waits less on the same core.
  static constexpr double kCrowded = 0.25;
  static constexpr double kStarved = 0.6;
  static constexpr int kMostDoublings = 4;
  static constexpr Duration kLately = std::chrono::seconds(5);
  static constexpr Duration kForgottenAfter = std::chrono::seconds(30);

  Time crowded_at_ = kLongAgo;
  Time starved_at_ = kLongAgo;
  bool is_crowded_ = false;
  int doublings_ = 0;
};

}  // namespace gracetree::protocol
