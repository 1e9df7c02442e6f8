# The manual allowed a step to etcd 3.6 that etcd forbids

**Found by** reading etcd's documents. It was not run on a real 3.6, which neither Debian 13 nor conda-forge had.

**Cause.** 3.6 takes the list of members from its database, where earlier releases let it go wrong. 3.5.1 to 3.5.19 do not store a learner's promotion there
(etcd's issue 19557), and `--force-new-cluster` before 3.5.22 can leave removed members ([etcd's notice](https://etcd.io/blog/2025/zombie_members_upgrade/)).
Coordinators use both at each restart of all three. 3.5.26 mends the list. Before 3.6.6, `--force-new-cluster` cannot drop a learner that is in a snapshot
(etcd's changelog). etcd's newest guide names 3.5.32, but what that adds concerns data of the v2 API, which is not used here.

**Fix.** 3.6 before 3.6.6 is refused. A coordinator notes on its disk when all three have served together under 3.5.26 or later, and does not start 3.6 on
data without that note, unless the data is already of 3.6. With an empty disk, it does not join peers of an earlier release either.

**Test.** `tests/cases/store/etcd-3-6-takes-over-too-early`, with an etcd 3.5 that gives whichever version is asked of it.
