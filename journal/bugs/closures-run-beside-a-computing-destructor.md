# Closures ran beside a static destructor that had computed for 15 s

**Found by** a tester of the fixes.

**Symptom.** Pending deleters ran while a destructor computed.

**Cause.** A loop that changes only registers leaves its stack as it is, and so counted as a spinning wait.

**Fix.** Before a running thread is taken to have waited for 15 s, its registers are read 128 times. If they never repeat, it has not waited.

**Test.** `tests/cases/host/closures-run-beside-a-computing-destructor`.

**Cost.** Such a thread gets 128 `SIGURG` every 15 s. A spinning wait that counts in a register gets its closures after 90 s, not 15.
[Some exits still let closures run](closures-run-in-an-exit-that-waits-15-s.md).

**Later.** 0.8.0 [deleted this detector](../closures-at-exit.md). The case now checks that closures run only for a barrier.
