# After `closefrom()`, live readers were declared dead

**Found by** a tester of frees and the heap.

**Symptom.** A reader's block was reused under its guard.

**Cause.** The descriptor's number had passed to another segment, which had a lock on the byte that was meant to confirm it.

**Fix.** `SegmentFile` checks device and inode before each use of the descriptor, after asking for a lock, and before closing it.

**Test.** `tests/cases/host/live-reader-taken-for-dead-after-closefrom` and `Handles.CloseNoDescriptorThatHasPassedToAnotherFile`.

**Cost.** Two `fstat` calls for each such question. A handle whose descriptor is closed has only the other two proofs of death.
