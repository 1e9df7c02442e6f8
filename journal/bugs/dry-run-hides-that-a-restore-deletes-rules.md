# A dry run said that nothing would change, and the load emptied the table

**Found by** a tester of the input and the examples.

**Symptom.** A backup was restored after its deadlines had passed. The dry run said "0 deleted", and the load said "loaded 3 rules" and left none, without
`--allow-empty`. A dry run also counted no change of a deadline, counter or comment, and passed files with too many counters.

**Cause.** Only the replicas left out expired lines and counted counters. The client judged the lines as they were written.

**Fix.** Client and replicas share `as_loaded` and `has_expired`. The client takes the root's time from the empty change by which it catches up, so its own
clock plays no part. The guard against an empty table is in `RuleClient`, for every interface.

**Test.** `tests/cases/classifier/dry-run-hides-that-a-restore-deletes-rules`.

**Cost.** An empty file is refused only once the cluster has answered.
