# An insertion within the room stopped every replica

**Found by** a tester of the rule table.

**Symptom.** After scattered deletions of large rules, small insertions were accepted until the heap was full.

**Cause.** The room counted live bytes, but a hole serves only its own size of block.

**Fix.** The room counts spans, by the peak of each size, and a replica that still runs short packs its rules; see [room.md](../room.md).

**Test.** `tests/cases/classifier/inserts-within-room-fill-every-heap`, and the `Room` tests.

**On the way.** The blocks of a change that failed were retired behind that change's own gate, so each new try had less memory than the
last. They now go through the open gate.

**Cost.** Record format 4 and image format 3. A deletion no longer makes room for another size or for a load, until the next load.
