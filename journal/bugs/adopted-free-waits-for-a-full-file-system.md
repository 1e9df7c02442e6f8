# A killed handler's free waited for room in the file system

**Found by** a tester of frees and the heap.

**Symptom.** It did not run, and a new writer could not erase.

**Cause.** An adopter needs a queue, and idle writers owned all that had memory.

**Fix.** The pool keeps eight queues committed past those in use. Four serve writers for one call at a time, and four serve
adopters, and only when the pool cannot grow.

**Test.** `tests/cases/host/adopted-free-waits-for-a-full-file-system`.

**Cost.** About 260 KB of memory, once more than eight queues are in use.
