# A restore that skips zeros in huge blocks is trusted over an unopened one (open)

**Found by** the author of [the fix that leaves it](sparse-restore-over-an-unopened-backup.md).

**Symptom.** After `dd bs=33M conv=sparse,notrunc` over a restored backup that nobody had opened, the domain opens with bytes of both.

**Cause.** One block covers all the words that tell the backups apart. The result is then, byte for byte, a sound backup of a domain with other data.

**Fix.** None. Only a checksum of all data could tell, and a process that is killed writes none. Remove the segment before a restore.

**Test.** `tests/cases/host/sparse-restore-in-huge-blocks-is-trusted`, marked as open.

**Cost.** None.
