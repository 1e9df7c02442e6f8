# One standby's slow uplink stopped every checkpoint

**Found by** a tester of the cluster.

**Symptom.** With the uplink of the standby that writes the checkpoints at 1 Mbit/s, the log filled and every change was refused. Killing that standby cured it.

**Cause.** The other two copied its checkpoint, and started no other work while bytes came. When the copy ended, it had a newer one for them.

**Fix.** A copy is overdue once half of the log's room past `checkpoint_bytes` has gone. Other work then goes on beside it, and its source is
asked for no other until it ends. It is not given up: with one coordinator down, or all links slow, no other copy would end sooner.

**Test.** `tests/cases/store/slow-standby-stops-checkpoints`, which failed before, and `Policy.GoesOnBesideACopyThatIsTooSlowForTheLog`.

**Cost.** Beside such a copy, a second coordinator writes checkpoints, and a disk holds up to two more that are arriving.
