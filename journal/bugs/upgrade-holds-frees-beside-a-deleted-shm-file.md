# After an upgrade, another program's semaphore held every free

**Found by** a tester of the new proof of a restart, before any release had the fault.

**Symptom.** A host whose domain of 0.6.0 had been removed could not prove it gone.

**Cause.** Such a domain has no lock on its directory, so every inode of `/dev/shm` must be shown to be another file. Only files with names were counted.

**Fix.** `gracetree segments --remove` leaves the note that `down` leaves, which needs no other proof. The count also takes in the deleted files of each process that the agent may examine.

**Test.** `tests/cases/members/upgrade-holds-frees-beside-a-deleted-shm-file`.

**Cost.** That count reads `/proc`. Such a domain that is removed by hand, beside another user's deleted file, still needs a fence.

**Since 0.8.0** the agent no longer counts the inodes of `/dev/shm`. Any domain of 0.6.0 or earlier that is removed with no note needs a fence.
