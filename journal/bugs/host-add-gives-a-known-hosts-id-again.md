# After a restore, `host add` gave out an earlier host's id

**Found by** a tester of the operator's tools.

**Symptom.** The command failed after logging the host, and the earlier host could never join.

**Cause.** The next id followed the log's highest alone.

**Fix.** The request carries the cluster file's highest id. If the log lacks it, the root first logs `SkipIds`.

**Test.** `tests/cases/operator/host-add-gives-a-known-hosts-id-again`, which fails on 0.6.0.

**Cost.** A new kind of entry, which a member of 0.6.0 refuses. It is logged only when the file is ahead of the log.
