// The longest that something has taken lately. For the status only: it decides nothing.
#pragma once

#include <algorithm>

#include "cluster/protocol/types.hpp"

namespace gracetree::protocol {

/// A time is remembered for one to two seconds.
class RecentMax {
 public:
  void note(Duration took, Time now) {
    const auto second = second_of(now);
    if (second != second_) {
      previous_ = second == second_ + 1 ? current_ : Duration{};
      current_ = {};
      second_ = second;
    }
    current_ = std::max(current_, took);
  }

  [[nodiscard]] Duration get(Time now) const {
    const auto age = second_of(now) - second_;
    return age == 0 ? std::max(current_, previous_) : age == 1 ? current_ : Duration{};
  }

 private:
  static std::int64_t second_of(Time time) { return time.time_since_epoch() / std::chrono::seconds(1); }

  std::int64_t second_ = 0;
  Duration current_{}, previous_{};
};

}  // namespace gracetree::protocol
