# A DPDK worker can crash if another process unregisters and registers its id while it reports (open)

**Found by** a tester of fixes.

**Symptom.** A DPDK worker can crash if another process unregisters and registers its id while it reports. If that process then ends before the worker's next call, the id is unprotected.

**Cause.** By reading, the registration puts its own process's pointer in `reader.watch`. This came with the fix of `dpdk-id-registered-by-another-process-is-unprotected`, which is kept since an early free is worse. 0.6.0 crashes too. The unprotected id was read, and not run.

**Fix.** None has been made.

**Test.** The case of this name, which is expected to fail.

**Cost.** None.
