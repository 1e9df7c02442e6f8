# A restore that skipped zeros was trusted if it left no hole

**Found by** a reader of the journal.

**Symptom.** After two restores in a row, a domain opened with 49,824 slots filled that were null in its backup.

**Cause.** A restore that kept the file's length counted as whole if no hole was left. An earlier restore, or a large block, fills the holes too.

**Fix.** Such a restore is refused until the operator vouches for it as a copy.

**Test.** `tests/cases/host/torn-sparse-restore-still-trusted`.

**Cost.** A whole restore by `dd conv=notrunc` needs `gracetree segments --vouch`.
