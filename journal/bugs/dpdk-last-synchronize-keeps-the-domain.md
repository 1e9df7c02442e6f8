# A last DPDK synchronize makes a domain that is kept for good (open)

**Found by** a tester of fixes.

**Symptom.** Each reload unregisters the ids of 16 variables, makes new ones, and then synchronizes and frees the old. `/dev/shm` fills, and the process aborts.

**Cause.** A variable that [was given up](dpdk-freed-variables-fill-shm.md) gets a new domain at `start`, which is never given up.

**Fix.** None has been tried. With no id registered, `start` and `check` could answer without a domain.

**Test.** The case of this name, which is expected to fail.

**Cost.** None.
