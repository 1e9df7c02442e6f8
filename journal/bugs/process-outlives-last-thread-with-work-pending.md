# A process with work pending still outlived its last thread

**Found by** a tester of the fixes to the liburcu layer.

**Symptom.** With a slow or chained deleter, or a retirement in a key's destructor, the process never ended.

**Cause.** The last thread tried once, for 1 s, to stop the library's threads, and a thread that was ending did not count as a user again.

**Fix.** It starts a thread that waits until nothing is pending, and then stops the others. A use in a later destructor counts.

**Test.** `tests/cases/api/process-outlives-last-thread-with-work-pending`.

**On the way.** At first the last thread itself waited, which made [its joiner hang](last-user-cannot-be-joined.md).

**Cost.** None expected.
