# The threads that back an extent took the program's signals

**Found by** a tester of frees and the heap.

**Symptom.** A handler ran on a thread of the library.

**Cause.** They were plain threads, with the mask, policy and cores of the caller.

**Fix.** They start as the library's other threads do.

**Test.** `tests/cases/host/extent-helpers-take-the-callers-signals`.

**Cost.** They use only `housekeeping_cores`, so with few of those a large extent takes longer. Not measured.
