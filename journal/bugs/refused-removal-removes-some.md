# A refused removal can still remove a coordinator

**Found by** a tester of changes of coordinators.

**Symptom.** `coordinators remove X Y` exits with 1 and gives only the reason for Y, though X is gone and its name is spent. The cluster file still lists X. Two removals at once can do this to a voter.

**Cause.** The root removes the names in several steps, and checks some conditions only at a later step.

**Fix.** The refusal begins with the names that are gone. Repeating the command finishes the removal, and edits the file.

**Test.** The case of this name.

**Cost.** None.
