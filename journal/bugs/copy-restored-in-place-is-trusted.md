# A backup that was restored in place was trusted

**Found by** a tester of segments.

**Symptom.** It kept the old id, and a torn one handed live blocks out again.

**Cause.** A copy was known only by its device, inode and birth time, which `cp` onto the file keeps.

**Fix.** The file has a seal past its end, which a restore drops; see [segment-copies.md](../segment-copies.md).

**Test.** `tests/cases/host/copy-restored-in-place-is-trusted`, `Identity.ATornCopyIsRefusedEachTimeHoweverItIsPutBack` and
`Identity.OutlastsKillsAndChangesToTheFilesAttributes`.

**Cost.** 128 KiB for each segment, and a few system calls for an opener that is alone.
