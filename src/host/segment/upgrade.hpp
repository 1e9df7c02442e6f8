// Opening a segment of version 1 or 2.
//
// Each version keeps the arrays of the one before in place, so every Ref stays good, and adds its new records
// at the end: version 2 the larger actors, version 3 Tracking and Holdings. So an upgrade lengthens the file,
// fills in the new records and then writes the version. Until that last store it has done nothing that the
// old release could not have done itself, and can be killed and repeated.
#pragma once

#include "host/segment/segment.hpp"

namespace gracetree::host {

inline constexpr std::size_t kOldActorBytes = 896;
inline constexpr std::size_t kOldCoreBytes = 128;
inline constexpr std::size_t kOldEventBytes = 128;

// The room that the tree had before version 3, which moved it to Segment::tracking.
std::size_t old_tree_bytes(const Shape& shape);

// No other process may have the segment open. The dead among the actors are adopted later, as usual.
void upgrade_actors(Segment& segment) noexcept;

// Likewise. The old tree is dropped, and with it the sections that kept the slots of dead writers' swaps from
// being freed. So those swaps get their verdicts first.
void judge_old_intents(Segment& segment) noexcept;

// Earlier releases did not enforce membership. A member's domain admits no reader until its agent has joined.
Membership old_membership(Segment& segment);

// Runs `step` at a moment when nobody else has the file open. An old program reads the version before it
// takes its lock, so the lock alone cannot keep it out. False, with errno EAGAIN, if no such moment comes
// soon.
bool run_as_only_opener(int file, const std::function<void()>& step);

}  // namespace gracetree::host
