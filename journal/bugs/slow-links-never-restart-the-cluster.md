# Coordinators on slow links never formed a quorum after a power loss

**Found by** a tester of the cluster.

**Symptom.** If etcd's database took over 60 s to reach a joiner, as 12 MB do at 1.4 Mbit/s, the copy began again for ever, and there was no root.

**Cause.** A learner gave up after 60 s, whether or not bytes were coming. Three more fixed waits could end each copy likewise: a turn lasted 80 s at most,
a learner left after 3 s of failed probes, and a lone voter removed a learner for one unanswered question. A copy can crowd both out of a slow link.

**Fix.** While its copy of the database grows, a learner keeps both its patience and its belief in the quorum. The patience doubles after each timeout, since a slow log shows no growth.
Turns double without limit, and so does the silence that a lone voter bears. All start afresh once the member serves. The choice of a disk is unchanged.

**Test.** `tests/cases/store/slow-links-never-restart-the-cluster`, which must outlast the 60 s. `restart-sim` has copies of over 80 s, which may show no progress or crowd out answers,
and catches the planted bugs `patience_stays_short`, `overlooks_the_copy` and `bears_no_silence`.

**Cost.** Within one outage, each stuck or dead learner is waited for twice as long as the last. Two slow joiners waste up to twice the time of one copy on turns that are too short.
