// Finds the latest time by which the replica is known to have had all that the cluster had accepted.
#pragma once

#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::protocol {

class Freshness {
 public:
  /// At `time` the log had nothing after `head`.
  void note_current(Time time, Position head) {
    // A replica that stays far behind is told less often how far that is.
    if (awaited_.size() == kMostAwaited) awaited_.pop_back();
    awaited_.emplace_back(time, head);
  }

  void note_applied(Position applied) {
    for (; !awaited_.empty() && awaited_.front().second <= applied; awaited_.pop_front())
      current_at_ = std::max(current_at_, std::optional(awaited_.front().first));
  }

  [[nodiscard]] std::optional<Time> current_at() const { return current_at_; }

 private:
  static constexpr std::size_t kMostAwaited = 256;

  std::deque<std::pair<Time, Position>> awaited_;
  std::optional<Time> current_at_;
};

}  // namespace gracetree::protocol
