# A distant coordinator made members give up joining etcd, again and again

**Found by** the case `distant-coordinators-never-join-etcd`, which failed once on crowded cores.

**Symptom.** With one coordinator at 200 ms of round trip, a start took 19 to 51 s. At 280 ms the cluster never started.

**Cause.** Each step of a probe had 500 ms, and connecting or reading takes two round trips or more. A probe that was late ended its connection. After 3 s of
those a learner took the quorum for lost and stopped. If it had just been promoted, all three had to restart.

**Fix.** A probe also gets five times the round trip to the furthest peer. That is taken from each peer's quickest answer, so load does not lengthen it.

**Test.** `tests/cases/store/distant-coordinator-keeps-losing-etcd`, at 280 ms. The case at 200 ms now waits 40 s, not 90. With eight clusters and the
protocol's tests on four cores, 16 runs at each distance took 18 to 21 s and 24 to 26 s, set-up included.

**Cost.** A hung etcd is noticed later by five round trips, which is nothing within a site.
