# A wait for all that was accepted never ended on a quiet cluster

**Found by** A tester of the cluster's members.

**Symptom** `wait_in_force(progress().accepted)` blocked until somebody made another change.

**Cause** Each batch takes a position of its own, and the one that frees the last record lies after what it frees.

**Fix** Once every record is in force, the agent counts the positions after them as in force too. What is freed does not change.

**Test** `tests/cases/members/wait-for-accepted-never-ends`.

**Cost** None.
