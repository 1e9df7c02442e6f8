# A full cluster's backup did not fit the same heap

**Found by** a tester of [the capacity rule](../capacity.md). No release has it.

**Symptom.** The restore was refused, or failed halfway with "the table has no room".

**Cause.** Its check counted by the earlier rule, since the backup's replica had met no record. And a small table, which needs no room, was restored first and took that of a large one.

**Fix.** The check counts sizes, in the order of the restore, and small tables come last.

**Test.** The case `full-cluster-cannot-be-restored`.

**Cost.** A backup with hundreds of small tables, or with a rollout, may need a slightly larger heap than its cluster had. It is then refused at once.
