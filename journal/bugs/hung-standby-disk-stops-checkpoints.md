# One standby's hung disk stopped every checkpoint

**Found by** a tester of the cluster.

**Symptom.** With two healthy coordinators, the log filled and every change was refused.

**Cause.** The hung standby went on saying that it was writing, and the others waited 120 s for it, however full the log was.

**Fix.** They wait only until half of the room past `checkpoint_bytes` has gone.

**Test.** `tests/cases/store/hung-standby-disk-stops-checkpoints`, which failed before.

**Cost.** Beside a checkpoint that is that slow, all three coordinators write one.
