# After `log-lost`, the manual's remedy wiped the newer disks

**Found by** a tester of the operator's tools.

**Symptom.** Two coordinators started without their disks, and the root reported `log-lost`. With the disks back in, as the manual said, the third's
shorter log won again, and the two deleted the folders that held the lost change.

**Cause.** The shorter log had been started since, in a later generation. A member that has joined deletes its earlier folder.

**Fix.** While the store's head records a lost log, an earlier folder is kept as `etcd/damaged-*`. The manual's step was mistaken, and now has the operator move the
outranking log away.

**Test.** `tests/cases/store/newer-disks-are-wiped-after-log-lost`, which makes the mistake first, and then recovers.

**On the way.** The newer disks cannot be made to win by themselves: they look like two old disks beside a whole one. If no replica
survived to show the loss, nothing is recorded, and their folders are deleted as those of old disks are.

**Cost.** During a `log-lost`, each rejoin leaves a folder for the operator to delete.
