# A restore that skipped zeros was trusted over one that had been cut short

**Found by** the author of [the fix that left it](sparse-restore-over-an-unopened-backup.md).

**Symptom.** The domain opened with 49,952 slots filled that were null in its backup.

**Cause.** The words that tell two backups apart lay only at the file's end, which the first restore had not reached.

**Fix.** Each opening also scatters six over an unused range near the start, ahead of the heap and its records.

**Test.** `tests/cases/host/sparse-restore-over-one-cut-short`.

**Cost.** Six more pages and writes. That range has 768 KiB, so blocks of 64 KiB miss the sign about 1 time in 200, and [larger ones more often](sparse-restore-in-huge-blocks-is-trusted.md).
