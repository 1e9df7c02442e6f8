# An etcd that hung as it started alone was never restarted

**Found by** A tester of the cluster's members.

**Symptom** After a power loss the cluster took no change, and `status` went on saying "restarting etcd from this disk".

**Cause** The supervisor's one thread waited without limit for that etcd's election.

**Fix** The wait ends after 15 s, leaving out up to three quarters of the time that etcd waits for cores, and the
restart is tried again. The limit doubles after each failure, so a start that is only slow gets through.

**Test** `tests/cases/store/etcd-hung-in-cold-start-never-restarted`.

**On the way** The case repeated one insertion, whose first try takes effect once the cluster is back, so that every
later one was rejected. It now inserts a new rule each time.

**Cost** None expected.
