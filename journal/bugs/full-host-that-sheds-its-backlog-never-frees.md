# A host whose heap had filled behind a stall never went on

**Found by** a tester of the fixes. No release has it.

**Symptom.** After its reader had left, the host kept its old table until its agent restarted, and no change came into force.

**Cause.** [Such a host](deleted-tables-fail-a-stalled-host-under-reclaim-host.md) now sheds its backlog, and then wants a restore. That stopped its frees, while the restore waited for the record that needed them.

**Fix.** Frees go on for as long as the replica has batches to apply.

**Test.** The case `full-host-that-sheds-its-backlog-never-frees`.

**Cost.** None.
