# A damaged `log.sqlite-wal` gives an older table, and nothing says so (open)

**Found by** a tester of the stores.

**Symptom.** After a power loss, one zeroed sector of the only coordinator's write-ahead log loses confirmed changes. `status` exits with 0.

**Cause.** The latest batches are only in that file. SQLite takes a bad checksum for its end, and `LocalStore::open` then truncates it.

**Fixed in part.** One disk cannot give the changes back, but a log can be refused. A file that has data but not SQLite's magic number now is, before
SQLite opens it. The header is flushed before any frame is written, and every header begins alike, so no power loss leaves such a file.

**Why the rest is open.** Damage to the last commit cannot be told from a write that was cut short. Commit frames after a bad frame prove nothing, since
those of failed commits stay there. A frame whose checksum continues a later commit's would prove damage, if each commit were flushed before the next began.
But 0.4.0, killed before a flush, appends to the unflushed frames when it restarts, so a power loss can leave just that in a sound log. Nothing in the file
says which release wrote it. That scan was therefore not built.

**Test.** `tests/cases/store/damaged-wal-of-lone-log-gives-older-table`, which is expected to fail, and `zeroed-header-of-wal-gives-empty-table` for the fixed part.
