# A refused removal can still remove a coordinator (open)

**Found by** a tester of changes of coordinators.

**Symptom.** `coordinators remove X Y` exits with 1 and gives only the reason for Y, though X is gone and its name is spent. The cluster file still lists X. Two removals at once can do this to a voter.

**Cause.** The root removes the names in several steps, and checks some conditions only at a later step.

**Fix.** None has been made. The command could report what it has removed, and edit the file for those.

**Test.** The case of this name, which is expected to fail.

**Cost.** None.
