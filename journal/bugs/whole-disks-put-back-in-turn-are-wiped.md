# Whole disks that were put back one at a time joined an empty log, and deleted their own

**Found by** a tester of the operator's tools.

**Symptom.** The coordinators booted without their data disks, and began an empty log. The operator put the disks back one machine at a time. Each
joined the empty log and deleted its folder of etcd.

**Cause.** Any quorum counted as a better copy than a disk without a proof.

**Fix.** A disk does not join a quorum whose [ancestry](clock-once-ahead-lets-a-backup-win.md) began on empty disks that knew nothing of it. It waits,
and `status` says why. Once all three are back, they restart from their own log.

**Test.** `tests/cases/store/whole-disks-put-back-in-turn-are-wiped`.

**What is left.** A new log whose first start took more attempts than the old log had restarts looks like the successor of a start that came to
nothing. The disk then joins, and sets its folder aside with its files.

**Cost.** To give such a disk up, the operator must move its folder away.
