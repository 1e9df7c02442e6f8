# `end_batch` was not called again after it threw

**Found by** A tester of the cluster's members.

**Symptom** The replica stayed busy, and held every free until the next record with an update.

**Cause** Every record of the batch was marked as finished, so the retry had nothing to give the replica.

**Fix** The applier remembers that the batch is open, and ends it before it applies or restores anything else.

**Test** `tests/cases/store/end-batch-that-throws-is-not-retried`.

**Cost** None expected.
