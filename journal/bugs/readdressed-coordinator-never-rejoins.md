# A coordinator whose address had changed could not rejoin

**Found by** A tester of the operator's tools.

**Symptom** After a rolling restart with a new address all looked well, but after its next crash that coordinator stayed
`starting`. Others could also fail to rejoin until it had been restarted.

**Cause** etcd kept the old address. Members were matched to coordinators by address alone, so the former member was
never removed; and a learner was started with the cluster file's addresses, where etcd demands those in its own list.

**Fix** Members are matched by name first. A serving member updates its own address in etcd, and a learner is given the
addresses that etcd lists.

**Test** `tests/cases/store/readdressed-coordinator-never-rejoins`.

**Cost** None expected.
