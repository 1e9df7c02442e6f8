# One coordinator's stuck join kept the two healthy ones down

**Found by** a tester of the cluster.

**Symptom.** After a restart of all three, writers were refused for 60 s a try if the first to join the most advanced had a hung etcd or a slow link.

**Cause.** etcd allows one learner at a time, and the third coordinator waited until that learner gave up. The learner could then take its place again at once.
Its stalled disk also slowed the clocks of all three, up to sixteenfold.

**Fix.** While the third waits, the lone voter removes a learner after a turn of 5 s. Each turn is twice as long as the last, so two slow ones still get in.
Turns are timed by a clock that one peer's disk does not slow. A learner that has lost its place lets a waiting peer go first. The choice of a disk is unchanged.

**Test.** `tests/cases/store/stuck-learner-keeps-the-cluster-down`, which failed before, and also with turns on the old clock. `restart-sim` now has stuck and slow learners,
and catches the planted bugs `never_makes_way` and `turns_stay_short`.

**Cost.** If both joins are healthy but need over 5 s, the first tries are wasted. That adds less than twice the time of one join to the outage.
