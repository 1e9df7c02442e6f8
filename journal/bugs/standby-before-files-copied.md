# A coordinator showed `standby` before it had the loaded files

**Found by** A tester of the stores.

**Symptom** Replacing the disks one at a time, as the manual says, lost a loaded table or the rollback image.

**Cause** Ready meant the archive and a checkpoint at the start of the log. In a log that was never trimmed that asked
for no file.

**Fix** A coordinator is `starting` until its inventory ([disk-inventory.md](../disk-inventory.md)) has lacked nothing, and
says what it lacks.

**Test** `tests/cases/store/standby-before-files-copied`, and
`Checkpoints.ReplicasThatOutliveTheirDisksKeepTheRollback`.

**Cost** `standby` comes later, by the time that the files take to copy or to check.
