# Damage at the end of an earlier release's `log.sqlite-wal` gave an older table at the upgrade

**Found by** a reader of the code.

**Symptom.** A lone coordinator of 0.5.0 lost power, and the end of its write-ahead log was zeroed or cut off. After the upgrade the table had 6 of 10
confirmed rules, and nothing said so.

**Cause.** Only damage with whole commits after it was refused. SQLite takes any other for a torn write.

**Fix.** The end now needs a positive proof: the file has a commit, ends at a frame's end, and every frame after the last commit bears the salt of an
earlier use. Otherwise the log is refused and left alone, until the operator creates `log.sqlite-accepted`. A sound log still opens by itself after a
kill.

**Test.** `tests/cases/store/damaged-wal-of-0-5-gives-older-table-at-upgrade`.

**What was left.** [A file that was deleted, put back from a copy, or cut exactly at the end of a commit](older-wal-of-0-5-gives-older-table.md).

**Cost.** A coordinator of an earlier release that was killed in the midst of a commit needs the operator's word too.
