#include "cluster/protocol/flow/queue_deadline.hpp"

#include <algorithm>
#include <utility>

namespace gracetree::protocol {

void QueueDeadline::note_answered(Time taken_at, Time now) {
  second_ = if_recent(second_, now);
  if (now - slowest_.at >= kMemory) slowest_ = std::exchange(second_, {});
  const Answer answer{now - taken_at, now - std::max(taken_at, std::exchange(answered_at_, now)), now};
  if (answer.took <= quickest_.took || now - quickest_.at >= kMemory) quickest_ = answer;
  // A stall that began after the slowest answer, and outlasted all of that, is a new one.
  const bool is_new_stall = answer.stall > slowest_.took;
  if (taken_at < slowest_.at && !is_new_stall) {
    // The two were on their way together, so one stall may have held both.
    slowest_.took = std::max(slowest_.took, answer.took);
    slowest_.stall = std::max(slowest_.stall, answer.stall);
  } else if (answer.took >= slowest_.took) {
    second_ = std::exchange(slowest_, answer);
  } else if (answer.took >= second_.took) {
    second_ = answer;
  }
}

Duration QueueDeadline::longest_wait(Time awaited_since, Time now) const {
  const Answer slowest = if_recent(slowest_, now);
  const Duration slow = std::max(slowest.took - slowest.stall, if_recent(second_, now).took);
  const Duration spread = slow - std::min(slow, quickest_.took);
  const Duration stall = std::max(slowest.stall, now - std::max(awaited_since, answered_at_));
  const Duration excused = std::max(stall - 2 * spread, Duration(0));
  return std::max(kLeastWait, std::min(kUsualWait + excused, kVerdictDue - slow) - spread);
}

}  // namespace gracetree::protocol
