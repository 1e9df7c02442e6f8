# A host that had left kept its old table for readers that it did not have

**Found by** the set-up check of another case, before any release had the bug.

**Symptom.** A host left, and later joined from a checkpoint. It built that beside its old table, as if readers needed the old one, and so would not empty it to make room.

**Cause.** The applier still held the position of the host's earlier join, which its replica had passed.

**Fix.** A leave forgets that position.

**Test.** `tests/cases/members/kept-domain-never-restores-a-checkpoint`.

**Cost.** None.
