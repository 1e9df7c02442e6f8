# A process with work pending still outlived its last thread

**Found by** a tester of the fixes to the liburcu layer.

**Symptom.** With a slow or chained deleter, or a retirement in a key's destructor, the process never ended.

**Cause.** The last thread tried once, for 1 s, to stop the library's threads, and a thread that was ending did not count as a user again.

**Fix.** It waits until nothing is pending, and a use in a later destructor counts. It still tries only once if the library was loaded by
another thread than the first, or if it is itself in a section, since the work may then be waiting for a live thread.

**Test.** `tests/cases/api/process-outlives-last-thread-with-work-pending`.

**Cost.** None expected.
