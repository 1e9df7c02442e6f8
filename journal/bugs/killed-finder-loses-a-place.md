# A finder that was killed lost the dead thread's place

**Found by** a tester of frees and the heap.

**Symptom.** The domain stayed full, with no processor.

**Cause.** Only the winner of the declaration marked a mutex that the kernel had not.

**Fix.** Whoever has passed the turnstile is alone, and marks a mutex that is still held. The finder no longer does, since its
late swap could hit a new holder with the same id.

**Test.** `tests/cases/host/killed-finder-loses-a-place`.

**Cost.** None expected.
