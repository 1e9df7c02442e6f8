# A thread that a deleter had started was taken for the library's

**Found by** a tester of the fixes, before any release had them.

**Symptom.** While a destructor joined that slow thread, closures ran on destroyed objects.

**Cause.** [The look for a deadlock](destructor-waits-for-closures-without-a-barrier.md) skipped threads by their name, which is inherited.

**Fix.** The library lists its threads.

**Test.** `tests/cases/host/false-deadlock-runs-closures-after-destructors`.

**Cost.** None.

**Later.** 0.8.0 [deleted this detector](../closures-at-exit.md). The case now checks that closures run only for a barrier.
