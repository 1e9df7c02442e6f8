# A whole disk's replica followed a log that its store refused

**Found by** the case `whole-disks-put-back-in-turn-are-wiped`, which failed in about one run of fifteen.

**Symptom.** With every folder back and the log whole, the root reported `log-lost`, and writers were refused.

**Cause.** The first coordinator to get its disk back kept its etcd out of the log that was begun on empty disks. Its new replica still followed that log's root, and then counted as a copy of lost changes.

**Fix.** A coordinator that has a used folder and a new replica takes no log until its own store has served.

**Test.** `tests/cases/store/whole-disks-replica-follows-an-empty-log`, which failed before.

**Cost.** After a coordinator's reboot, its replica begins to catch up only once its etcd has rejoined.
