# Counters missed a host that had a new address

**Found by** a tester of changing hosts' addresses.

**Symptom.** A host of the cluster file returned at a new address, while the other members ran with the old file. It joined and took changes, but `rules counters` named it as missing.

**Cause.** A member dialled only the address in its own cluster file.

**Fix.** Links and streams also try the address at which the log says that the host last joined. The certificate's name is checked at either.

**Test.** `tests/cases/operator/counters-miss-a-readdressed-host` and `load-through-a-readdressed-host-is-refused`, from a tester of the fix. Both failed before.

**Cost.** If the old address drops packets, each dial first waits for it.
