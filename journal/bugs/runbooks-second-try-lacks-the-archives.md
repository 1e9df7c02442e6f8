# The runbook's second try with outranked disks found no lasting root

**Found by** a tester of the operator's tools.

**Symptom.** The operator gave `etcd/damaged-*` their old names. Each coordinator then said that none had archived the first batch.

**Cause.** The sound archives had been set aside as `unreadable-archive`, and nothing read those again.

**Fix.** If no coordinator has a batch, an archiver looks in the archives that it has set aside. It copies from one whose hashes lead to the batches
in etcd.

**Test.** `tests/cases/store/loaded-files-deleted-while-the-log-is-lost`, which renames no archive.

**Cost.** None.
