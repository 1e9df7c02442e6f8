# Going back to 0.7.0 overwrote a coordinator's tables

**Found by** `history/rolling-upgrade`, which once did not settle after a coordinator had gone back. That run's logs were lost, and nothing had crashed in it,
so it is only likely that this was its cause. Three loops that took one coordinator back and forth under load each crashed within 20 rounds.
With the fix, three such loops went back 62 times in all, and none crashed.

**Symptom.** The coordinator's agent died with SIGSEGV at each start, under either release, while the other two went on.

**Cause.** A coordinator keeps its shared memory from one release to the next. The room for a change's steps in a compact table's root had been cut from 16 KB to 1 KB,
to make small tables cheap. Release 0.7.0 wrote up to 16 KB there, over the roots of other tables. In the other direction, steps of that size
that a killed agent of 0.7.0 had left would have been looked for in the wrong place.

**Fix.** A root is short only once the feature level has risen, and the size of its block says which kind it is.

**Tests.** `tests/cases/operator/going-back-overwrites-a-coordinators-tables`, and `CompactReplica.FinishesTheStepsThatThePreviousReleaseLeftInARoot`.

**On the way.** We first suspected etcd's restart, since a coordinator takes up to 40 s to rejoin on starved cores. We also compared the sizes of the host's,
the classifier's and the agent's structs in the two releases. The other shortened blocks are made only for tables of level 0.8.
