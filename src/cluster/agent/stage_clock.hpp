// Times one stage that positions of the log pass through in order. For the status only.
#pragma once

#include <deque>

#include "cluster/protocol/recent_max.hpp"

namespace gracetree::cluster {

class StageClock {
 public:
  void enter(protocol::Position position, protocol::Time now) {
    // Behind a long stall, later positions share the last entry, and so seem older than they are.
    if (open_.size() < kMaxOpen) open_.push_back({.since = now});
    open_.back().position = position;
  }

  void leave(protocol::Position through, protocol::Time now) {
    for (; !open_.empty() && open_.front().position <= through; open_.pop_front())
      longest_.note(now - open_.front().since, now);
  }

  /// Of the last second or two, or of what is still in the stage.
  [[nodiscard]] protocol::Duration longest(protocol::Time now) const {
    return std::max(longest_.get(now), open_.empty() ? protocol::Duration{} : now - open_.front().since);
  }

 private:
  static constexpr std::size_t kMaxOpen = 1024;

  struct Open {
    protocol::Position position;
    protocol::Time since;
  };

  std::deque<Open> open_;
  protocol::RecentMax longest_;
};

}  // namespace gracetree::cluster
