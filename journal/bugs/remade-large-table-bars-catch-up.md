# A host never caught up with a large table that was made anew

**Found by** a tester of the fix for [empty tables](failed-catch-up-empties-a-remade-table.md). No release has it.

**Symptom.** A table of over half the heap was deleted, created and loaded while a host was away. The host built checkpoints without end.

**Cause.** A restore kept the deleted table until its successor was whole, and the room had admitted the successor only after that deletion.

**Fix.** If two attempts in a row lack room only for new tables, the host deletes their namesakes, as the log did. While any other table does not fit, it keeps them.

**Test.** `tests/cases/classifier/remade-large-table-bars-catch-up` and `CatchingUpInASmallHeap.DeletesATableOnlyIfThatLetsItsSuccessorIn`.

**Cost.** Such a host has no table of that name during the build, like one that replays the log.
