# Damage at the end of an earlier release's `log.sqlite-wal` gave an older table at the upgrade

**Found by** a reader of the code.

**Symptom.** A lone coordinator of 0.5.0 lost power, and the end of its write-ahead log was zeroed or cut off. After the upgrade the table had 6 of 10
confirmed rules, and nothing said so.

**Cause.** Only damage with whole commits after it was refused. SQLite takes any other for a torn write.

**Fix.** At first we parsed the write-ahead log, and asked for the operator's word if its end was in doubt. Now the log must reach
[the position that is expected](older-wal-of-0-5-gives-older-table.md), which covers every kind of loss.

**Test.** `tests/cases/store/damaged-wal-of-0-5-gives-older-table-at-upgrade`.
