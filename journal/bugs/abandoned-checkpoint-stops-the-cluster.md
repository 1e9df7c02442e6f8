# One coordinator's checkpoint from a history that was given up stopped every writer

**Found by** a tester of the operator's tools.

**Symptom.** One coordinator got a backup of an abandoned history. etcd went on from the other two, but the root reported `log-lost`. Where the
coordinators waited for the operator, moving that folder away did not help, and the empty members had meanwhile restored the same checkpoint.

**Cause.** A coordinator restores its checkpoint at once. That replica then counted as a copy of lost changes, and was announced to members that
were waiting for a root.

**Fix.** A replica that holds only its own checkpoint speaks to no root until its etcd serves. If etcd's folder was abandoned on the way, all its
checkpoints are first set aside. Such a replica is forgotten once its checkpoint has gone. A coordinator announces
no checkpoint until its etcd serves.

**Test.** `tests/cases/store/abandoned-checkpoint-stops-the-cluster`.

**Cost.** After a restart of all three coordinators, a host with no cache begins to fetch a checkpoint only once etcd serves. That was not timed.
