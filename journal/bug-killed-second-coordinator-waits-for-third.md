# Open: with one coordinator away, a killed second cannot rejoin

**Found by** A reader of the manual.

**Symptom** Writers are refused until all three are back, though two disks are there and whole. Nothing is lost.

**Cause** A member votes from its old folder only with a proof that the folder is whole. A kill leaves no seal, and the
open files die with the agent. The survivor cannot vouch: a change may be on the other two disks alone.

**Fix** None. After a power loss there can be none, since a whole disk and one that was put back look the same to both
coordinators that answer. For a kill without a reboot three designs were worked through, and not built.

**Test** `tests/cases/store/killed-second-coordinator-waits-for-third`, and marked as expected to fail.

**On the way** A mark of the log's end in shared memory lags the last acknowledgements, so a backup could pass it.
Adding the files' change times narrows that gap and does not close it. A helper process that holds the files would be a
proof, but a service manager kills it with the agent. Removing an absent coordinator from etcd would put every change on
both remaining disks, so that either could vouch; but if one of them then died and the absent one returned, those two
would no longer make a quorum, as they do today.

**Cost** None.
