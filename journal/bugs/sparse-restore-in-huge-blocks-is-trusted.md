# A restore that skipped zeros in huge blocks was trusted over an unopened one

**Found by** the author of [the fix that left it](sparse-restore-over-an-unopened-backup.md).

**Symptom.** After `dd bs=33M conv=sparse,notrunc` over a restored backup that nobody had opened, the domain opened with bytes of both.

**Cause.** One block covered all the words that tell the backups apart.

**Fix.** As a domain's last handle closes, it records how many chunks of 256 KiB are not all zeros. A copy that has more is refused.

**Test.** `tests/cases/host/sparse-restore-in-huge-blocks-is-trusted`.

**Cost.** The last close, and a copy's first open, read each committed chunk up to its first data. The count takes a spare word of the header.
[A domain that was not closed](sparse-restore-of-a-killed-domain-is-trusted.md) has none.
