# A restore that skipped zeros was trusted over a backup that nobody had opened

**Found by** a reader of the journal.

**Symptom.** The domain opened with slots filled that were null in its backup, and handed their blocks out again.

**Cause.** The first restore dropped the tripwires, and the second was no shorter. Together they looked like one sparse copy.

**Fix.** Each opening scatters six words over the hole past the mapping, with a value and places of its own. A copy that holds those of two openings is refused.

**Test.** `tests/cases/host/sparse-restore-over-an-unopened-backup`.

**Cost.** Six pages for each domain, six writes for each opening, and a read of 32 MiB when a copy is adopted. The sign is missed if every old word shares a block of the copying tool with a new one: about 1 time in 40,000 with blocks of 1 MiB, 1 in 30 with 4 MiB, and [always with 32 MiB](sparse-restore-in-huge-blocks-is-trusted.md). It is also missed if either backup is of an earlier release.
