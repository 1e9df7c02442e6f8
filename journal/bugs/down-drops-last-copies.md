# `down` deleted the last copies after the coordinators' disks were lost

**Found by** a tester of the operator's tools, and again by one of the stores.

**Symptom.** No `log-lost` was reported, and a plain `down` removed every replica.

**Cause.** The root ignored a host that its log did not list, and `down` took an empty list of hosts for a whole log.

**Fix.** The root reports `log-lost` for such a host too, as a lasting state, and `down` [has each replica
confirmed](down-drops-replica-of-stopped-host.md).

**Test.** `tests/cases/operator/down-drops-last-copies`.

**Cost.** As for that fix.
