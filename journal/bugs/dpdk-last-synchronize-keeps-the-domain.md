# A last DPDK synchronize makes a domain that is kept for good

**Found by** a tester of fixes.

**Symptom.** Each reload unregisters the ids of 16 variables, makes new ones, and then synchronizes and frees the old. `/dev/shm` fills, and the process aborts.

**Cause.** A variable that [was given up](dpdk-freed-variables-fill-shm.md) gets a new domain at `start`, which is never given up.

**Fix.** A variable with no id, whose domain has ended, counts its own tokens again. One that gets a domain back can be given up again.
Only a new variable makes others give theirs up, so variables that take turns keep theirs.

**Test.** The case of this name.

**Cost.** Beside a stream of new variables, a variable with no id may need a new domain at each registration.
