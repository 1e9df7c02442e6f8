# After a restore, `host remove` left the host running and in the file

**Found by** a tester. No release has it.

**Symptom.** A host was replaced under its name, and an earlier backup of the coordinators was restored. `host remove` then said "removed", but neither stopped the agent nor edited the cluster file.

**Cause.** The root removed the name's earlier id. The command took the file's higher id for [a successor's](paused-host-remove-stops-the-successor.md).

**Fix.** A host that was in the file when the command began is no successor.

**Test.** The case `host-remove-after-a-restore-leaves-the-host`.

**Cost.** None.
