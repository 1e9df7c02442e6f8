# `down` deleted the last copies when the only coordinator's log was damaged

**Found by** a tester of the operator's tools.

**Symptom.** After one bit of `log.sqlite` had flipped, `down` removed both sound replicas, and `up` failed for good. The new replicas had
applied the damaged batch, so they listed a rule that nobody wrote.

**Cause.** `down` read only the loaded files again. And a batch was sent to replicas before the next one's hash had vouched for it.

**Fix.** Once the agents have stopped, `down` checks each batch of the log against the next, or the head, and keeps the replicas unless all are sound.
The root [checks what it sends](damaged-batch-reaches-replicas.md).

**Test.** `tests/cases/operator/down-trusts-a-damaged-log`.

**Cost.** With one coordinator, `down` reads up to `log_limit_bytes`. If it cannot
open the log, as on a full disk, it keeps the replicas. With three coordinators `down` still does not read the archives.
