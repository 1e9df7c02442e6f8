# The last host stayed in the cluster file after its removal

**Found by** a tester of adding and removing hosts.

**Symptom.** `host remove` of the only host succeeded, but the cluster file still listed it, even after another host was added.

**Cause.** A cluster file had to list some host.

**Fix.** A file with three coordinators may list none.

**Test.** `tests/cases/operator/removed-last-host-stays-in-cluster-file`, which failed before. It also restarts the coordinators on such a file.

**Cost.** None.
