# The last thread that used RCU could not be joined

**Found by** a tester of the fixes to the liburcu layer.

**Symptom.** After `pthread_exit` in `main`, a join of that thread hung while a callback kept queueing itself.

**Cause.** The fix for [work that is pending at the end](process-outlives-last-thread-with-work-pending.md) waited for it inside the
ending thread.

**Fix.** A detached thread waits instead.

**Test.** `tests/cases/api/last-user-cannot-be-joined`.

**Cost.** None expected.
