# A killed restore of 256 named tables can look whole

**Found by** a reader of the code.

**Symptom.** A backup has as many tables as a cluster can have, and its restore is killed while it loads the last one. That table is missing or empty,
the cluster has no table `unfinished-restore-…`, and a second restore is refused because the cluster has data. The backup is unharmed.

**Cause.** The marker of an unfinished restore is a table, so it must make way for the last one.

**Fix.** The mark is a state of the log, which checkpoints keep, and `tables list` shows it.

**Test.** `tests/cases/store/killed-restore-of-256-tables-looks-whole`.
