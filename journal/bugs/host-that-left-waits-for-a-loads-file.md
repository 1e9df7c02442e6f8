# A host that left went on fetching a load's file, and could not join meanwhile

**Found by** a reader of the code.

**Symptom.** A host left while a load's file was on its way to it. It went on fetching and building the file. If the switch was already in its log,
`host join` said "still applying its last records" until the file had come, or had stalled for 30 s, and then waited as long again.

**Cause.** Only the ledger ends a load on a host, and a host that has left has none. Its pins kept the fetch going, even for a file that every member had dropped.

**Fix.** As the leave ends, the host lets go of the loads' files and discards what it has built. A switch that lacks its file then fails at once, so a join
drops the batches that wait, and the new session gets them again, or a checkpoint if the log has been trimmed. A switch that has begun is left alone.
A member that restored a checkpoint in place of a switch also stops fetching that file.

**Test.** `tests/cases/members/host-that-left-waits-for-a-loads-file`.

**Cost.** A host that joins again fetches the rest of the file then.
