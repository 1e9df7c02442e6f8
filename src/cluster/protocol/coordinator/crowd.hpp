// Tells guests how seldom to ask a coordinator, so that any number of them together take a part of one core.
//
// Otherwise 10,000 hosts that start at once keep the root too busy to hear from its store, and none ever
// joins.
#pragma once

#include <set>

#include "cluster/protocol/poll_clock.hpp"

namespace gracetree::protocol {

class Crowd {
 public:
  /// Notes that `guest` was sent away, and returns the least time between its requests.
  Duration rest_for(Address guest, Time now) {
    if (now - since_ >= kPeriod) {
      before_ = now - since_ < 2 * kPeriod ? asking_.size() : 0;
      asking_.clear();
      since_ = now;
    }
    asking_.insert(guest);
    return kRestPerGuest * static_cast<std::int64_t>(std::max(before_, asking_.size()));
  }

 private:
  static constexpr Duration kRestPerGuest{300};
  /// Every guest that is still looking asks within this.
  static constexpr Duration kPeriod = std::chrono::seconds(8);

  std::set<Address> asking_;  ///< Since `since_`.
  std::size_t before_ = 0;    ///< How many did in the period before.
  Time since_ = kLongAgo;
};

}  // namespace gracetree::protocol
