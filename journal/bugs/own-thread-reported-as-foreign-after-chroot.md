# After `chroot`, a process reported its own thread as foreign

**Found by** a tester of the host library, before any release had the fault.

**Symptom.** Each stall report had process 0 and thread 0, "in another pid namespace".

**Cause.** The process's namespace was read from `/proc` for each report, and a failure counted as another namespace.

**Fix.** Reports and snapshots use the one that was noted when the domain was opened.

**Test.** `tests/cases/host/own-thread-reported-as-foreign-after-chroot`.

**Cost.** None.
