# A wrapped replica refused every rollback

**Found by** the audit of transactions. No release has it.

**Symptom.** A program wrapped `make_replica()` and left `snapshot_part()` at its default. Each rollback was refused as malformed.

**Cause.** That default is a whole snapshot. Since snapshots have had counters and held room, one of `main` alone often begins with a list of tables.

**Fix.** A rollback of `main` passes over such a list. One of an earlier format is refused as it was, so that stored records keep their verdicts.

**Test.** `Load.ARollbackTakesAWholeSnapshotOfMain`.

**Cost.** None.
