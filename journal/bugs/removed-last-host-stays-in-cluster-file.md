# The last host stays in the cluster file after its removal (open)

**Found by** a tester of adding and removing hosts.

**Symptom.** `host remove` of the only host succeeds, but the cluster file still lists it, even after another host is added.

**Cause.** A cluster file must list some host, so `forget_here` in cli/host_roster.cpp keeps the last entry. `host add` does not drop it later.

**Fix.** None yet. Adding the new host first avoids it.

**Test.** `tests/cases/operator/removed-last-host-stays-in-cluster-file`, which is expected to fail.
