# A joined host moved its readers to a checkpoint of a history that was given up

**Found by** a tester of the operator's tools.

**Symptom.** Under `reclaim = "host"`, a joined host was behind the trimmed log, and one coordinator had a backup of an abandoned history. The host took
that coordinator's checkpoint, answered from it, and claimed its position, so that later changes counted as in force.

**Cause.** A coordinator offered every checkpoint on its disk from the moment that it started, and the highest position won.

**Fix.** A coordinator neither offers nor reports a checkpoint until its etcd has served, nor while it refuses the log. If etcd's folder was abandoned on
the way, all its checkpoints are first set aside, also when its replica has survived and follows the log.

**Test.** `tests/cases/store/readers-switched-to-an-abandoned-checkpoint`.

**What is left.** Only etcd's folder shows which history a disk is of. Checkpoints of another history that are copied in without it, or beside a
damaged one, can still be offered. That was read, and not tried.

**Cost.** A restarted coordinator whose etcd cannot rejoin does not count as a copy of a checkpoint.
