# In a slow exit, closures ran beside static destructors

**Found by** a reader of the journal.

**Symptom.** A destructor that took 3 s had 98 closures run beside it.

**Cause.** After 2 s the exit was taken to be waiting for its closures. A slow destructor looks the same.

**Fix.** No closure begins during exit unless a barrier waits for it. After 2 s a writer at the cap gets one closure accepted in each 10 ms, so that joining it ends.

**Test.** `tests/cases/host/closures-run-beside-destructors`.

**Cost.** [A destructor that waited without a barrier hung](destructor-waits-for-closures-without-a-barrier.md).
