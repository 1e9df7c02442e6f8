# An interrupt exit that was lost during a wait hung every grace period

**Found by** a tester of the host library.

**Symptom.** `synchronize` or `barrier` never returned, on that thread or any other.

**Cause.** Miscounts were repaired before and after a wait, but not in it. The thread waited for the section that its own handler had left open.

**Fix.** Each turn of a wait repairs the thread's processors of that domain. So does a writer that is held at the cap.

**Test.** `tests/cases/host/lost-exit-in-a-wait-hangs-every-grace-period`.

**Cost.** A few loads in each turn of a wait.
