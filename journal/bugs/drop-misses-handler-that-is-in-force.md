# A drop missed a handler whose record was in force

**Found by** A tester of the cluster's members.

**Symptom** Right after `wait_in_force(ticket)`, `drop_handlers` gave 0, and the handler then ran.

**Cause** A direct writer hears "in force" one commit before the log says so, and the drop went by the log.

**Fix** The client first sends an empty record. Its batch says all that the root has told any writer.

**Test** `tests/cases/members/drop-misses-handler-that-is-in-force`.

**On the way** Going by the host's own news would miss a record that was seen in force on another host. If the empty record is refused, the drop goes on without it.

**Cost** One more commit for each drop.
