# A DPDK reader aborted after `chroot`

**Found by** a tester of the fixes, before any release had them.

**Symptom.** A program that confined itself between `init` and its first registration ended.

**Cause.** The domain had come to be made at that registration.

**Fix.** A process's first four variables get their domains at once.

**Test.** `tests/cases/api/dpdk-reader-aborts-after-chroot`.

**Cost.** A later variable still needs `/dev/shm` at its first registration.
