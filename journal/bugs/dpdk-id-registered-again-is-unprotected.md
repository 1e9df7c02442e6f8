# A DPDK id that was registered while online read unprotected

**Found by** a tester of the host library.

**Symptom.** After `online`, `unregister` and `register`, an object was freed under that reader. DPDK waits for it.

**Cause.** An id that was not registered forgot that it was online.

**Fix.** Its record remembers that, and a registration in the same process places it.

**Test.** `tests/cases/api/dpdk-id-registered-again-is-unprotected`.

**Cost.** As in DPDK, such an id holds grace periods until its next report. If another process registers it, it is protected only from that report on.
