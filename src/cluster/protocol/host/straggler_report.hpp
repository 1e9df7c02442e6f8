// Lets a relay report the hosts below it that are on time, while others are overdue.
//
// A report's one claim holds the least that any of its members has passed, so a single straggler hides the
// progress of all the rest. While there is one, the report also lists a few higher claims, of fewer members.
// Each is as true as any claim, and none of them bears on what is in force or freed.
//
// A host is judged once, by the relay just above it, which knows its usual time best. Relays further up pass
// that verdict on. They time a wave without such stragglers, so a branch in which some host is always failing
// does not come to count as slow.
#pragma once

#include "cluster/protocol/children.hpp"
#include "cluster/protocol/wave_timer.hpp"

namespace gracetree::protocol {

class StragglerReport {
 public:
  /// Added to the usual time of a wave below a machine, after which its stragglers are overdue.
  static constexpr Duration kMargin = std::chrono::milliseconds(10);

  /// Sets the report's `ahead`, after its other claims have been set. To be called at each poll.
  void measure(Position head, const Children& children, const Claim& own, PollClock& clock,
               ProgressAck& report);

 private:
  WaveTimer timer_;
};

}  // namespace gracetree::protocol
