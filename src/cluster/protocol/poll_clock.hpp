// One call of poll(): the time, and the earliest deadline found so far.
#pragma once

#include <algorithm>
#include <utility>

#include "cluster/protocol/types.hpp"

namespace gracetree::protocol {

/// Earlier than any time a driver passes, yet safe to add durations to and subtract from.
inline constexpr Time kLongAgo = Time(Duration::min() / 4);

class PollClock {
 public:
  explicit PollClock(Time now) : now_(now), wake_(now + std::chrono::seconds(1)) {}

  [[nodiscard]] Time now() const { return now_; }
  [[nodiscard]] Time wake() const { return wake_; }
  void wake_by(Time time) { wake_ = std::min(wake_, time); }

  /// Whether `time` has come. If not, asks to be polled then.
  bool due(Time time) {
    if (time > now_) wake_by(time);
    return time <= now_;
  }

  /// As due(), for something that can wait `slack` longer for a poll that comes anyway.
  bool due(Time time, Duration slack) {
    if (time > now_) wake_by(time + slack);
    return time <= now_;
  }

  /// Whether `period` has passed since `last`. If so, starts the next period.
  bool every(Time& last, Duration period) {
    if (!due(last + period)) return false;
    last = now_;
    wake_by(now_ + period);
    return true;
  }

 private:
  Time now_;
  Time wake_;
};

}  // namespace gracetree::protocol
