# If the clock was once ahead, one old backup outranked two whole disks

**Found by** a tester of storage.

**Symptom.** The cluster once started with its clock 30 days ahead. Later all disks were put back to Monday, and a rule was confirmed. One disk was then
restored from Wednesday's backup. It won the next restart, and the rule was gone.

**Cause.** Disks were ranked by a generation that followed the wall clock. After one date in the future it was a bare count again, which goes back with the disks.

**Fix.** A generation is a count with a random name, and each folder of etcd lists those that its log has been through. Disks of one history are ranked by
their ends, as before. Across a fork, two disks outvote one: at most one disk is old, so one of the two is whole. Any other fork waits for the operator. The
clock makes no disk win. It only makes the three wait, where it shows that the two may be the old ones. A folder is deleted only if the quorum's history
is known to have left that folder's generation at or past its end. Otherwise it is set aside.

**Test.** `tests/cases/store/clock-once-ahead-lets-a-backup-win` and `EtcdAncestry.*`. The simulator of etcd's restart now restores such a backup under
faults, with no clock at all, and catches the planted bug `overlooks_forks`.

**What is left.** Disks that only earlier releases have run have no names, and are ranked among themselves by their numbers.

**Cost.** One more small file is flushed when a member restarts alone or joins. The question that coordinators ask each other has changed, so links have
version 6. Two backups of an abandoned history beside one whole disk now wait for the operator, where a right clock used to choose the whole one.
