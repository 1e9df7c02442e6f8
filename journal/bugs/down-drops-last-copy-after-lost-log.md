# `down` deleted the last copies when the surviving log was old

**Found by** a tester of the operator's tools, and again by one of the stores.

**Symptom.** No `log-lost` was reported, and a plain `down` removed every replica.

**Cause.** The root ignored a host that its log did not list, and `down` took an empty list of hosts for a whole log.

**Fix.** The root reports `log-lost` for such a host too, as a lasting state, and `down` [has each replica
confirmed](down-drops-replica-of-stopped-host.md).

**Test.** `tests/cases/operator/down-drops-last-copy-after-lost-log`.

**Cost.** As for that fix.

## The case's own race

The case once waited 40 s for a root. It passed 100 runs on busy cores, but failed so in 5 of 88 runs whose agents and etcds were paused at random, for up to 0.8 s.

**Cause.** The case stops the third coordinator as soon as a change is confirmed, and later destroys the other two disks. In all five runs the third had yet to archive a batch that the other two had archived and removed from etcd.
No disk then held the whole log, so no root could start. The runbook names that outcome, and `Down.TheRulesOutliveTwoLostDisksAndAThirdThatLagged` covers it. The case is about the other one, in which a root reports `log-lost`.

**Fix.** This case and four with the same set-up first wait until the three archives are level. Their faults, limits and verdicts are unchanged.
None of 90 such runs then waited in vain for a root. Two failed at an earlier step, in the same ten seconds at a load average of about 400, by [a slow look at `/proc/locks`](slow-lock-list-delays-join.md).

**Wrong guess.** We suspected that the case had missed a kill, since it finds agents in `/proc/locks`. One reading in 600 missed a held lock, but the case reads three times, and none of 15,000 such looks missed it.
