# A restore that skipped zeros opened, if an earlier one had filled the segment's holes

**Found by** a tester of the host library.

**Symptom.** After a plain `dd` and some use, `dd conv=sparse,notrunc` gave a table that had never existed: half of it from the backup, and half from
later.

**Cause.** Such a restore is told from a whole one by the holes that it leaves, and the first restore had left none.

**Fix.** Whoever adopts a copy gives back the queues that were never used, which makes the holes again.

**Test.** `tests/cases/host/sparse-restore-trusted-if-segment-has-no-holes`.

**On the way.** Refusing every restore that keeps the length would refuse sound backups too. The fault remains where nothing makes the holes again:
two restores with no opening between them, a domain that has used every queue, and one that `mlockall` has filled on Linux before 6.15.

**Cost.** None. An adopted copy takes less memory.
