# After the heap had been full, a rejected record stopped replicas

**Found by** a tester of loads and handlers.

**Symptom.** The first rejected record that named a handler failed for want of a region, though the heap was empty.

**Cause.** The agent made that region only when it first needed it. Regions came from above the spans' frontier, which never fell.

**Fix.** A region now takes the room of empty spans at the top: they are claimed as one extent,
zeroed and kept live for good, and the frontier falls past them. A member that has handlers also makes the region at its start.

**Test.** `tests/cases/members/rejected-record-stops-cluster-after-refused-load`, `Regions.TakeTheRoomOfEmptySpansAndOfNoOthers`
and `Regions.ShareNoByteWithBlocksThatComeAndGo`.

**On the way.** Making the region on every member would take a quarter of the least heap from systems with no handler. So a member
that has none of its own, while others do, makes it when it is needed. If live blocks lie at the top of its heap, it takes an extent anywhere
(`Room.ARejectedHandlerIsBarredThoughABlockLiesAtTheTopOfTheHeap`). A full heap [no longer stops it](rejected-record-stops-host-without-handlers.md).

**Cost.** 4 MiB of heap on each member that has handlers.
