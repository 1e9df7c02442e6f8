// Frees that are due, but whose blocks are pinned.
//
// A freer that finds such an entry appends a parked copy to a queue of parked entries, and then passes the
// original, so the frees behind it go on. No freer runs a parked entry. A housekeeper reviews them, and
// appends an ordinary copy of each whose pins have gone. The entries are always in some queue, so they count
// against the cap and survive any death.
//
// An entry is passed only by a thread that has read it and afterwards appended a copy, or has seen that its
// block has moved on. So the last copy is never lost, and extra copies do no harm; see freer.hpp.
//
// Between the append and the pass, a mover tells those who read the queues one after another, and could miss
// the entry in both. It raises PinHeader::moves for the sums under the cap, the count of the block's pool for
// the sweep of its structure, and Header::redone_frees for any barrier that waits for the entry.
#pragma once

#include "host/segment/tracker.hpp"

namespace gracetree::host {

// `self` is the calling thread's place. False if no queue can be had; the entries must then not be passed.
bool park(Tracker& tracker, ActorId self, std::span<const Entry> entries) noexcept;

// Lets the parked frees run whose blocks have no pin left. True if some stay parked.
bool review_parked(Tracker& tracker, ActorId self) noexcept;

}  // namespace gracetree::host
