# The index of deleted rules was not counted

**Found by** a tester of the fixes to the room. The fix that counts spans had caused it.

**Symptom.** After a room full of small rules was deleted, insertions of large ones were accepted until every replica failed.

**Cause.** A size with no rules left counted nothing for the indexes, which shrink only by further edits.

**Fix.** The indexes count for the peak of each size, until the next load.

**Test.** `tests/cases/classifier/index-of-deleted-rules-stops-cluster`, and `Room.CountsTheIndexOfDeletedRules`.

**On the way.** Shrinking the index when a change fails would keep more room, but needs memory just when there is none.

**Cost.** A table that has been emptied by deletions keeps 96 bytes of the room for each, until a load.
