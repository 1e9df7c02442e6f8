# A damaged `log.sqlite-wal` gives an older table, and nothing says so (open)

**Found by** a tester of the stores.

**Symptom.** After a power loss, one zeroed sector of the only coordinator's write-ahead log loses confirmed changes. `status` exits with 0.

**Cause.** The latest batches are only in that file. SQLite takes a bad checksum for its end, and `LocalStore::open` then truncates it.

**Fix.** None has been tried. One disk cannot give the changes back, but the log could be refused if commit frames follow the bad one. Such a scan
must tell them from the frames of failed commits, which also stay past the end, or it would refuse a sound log. It cannot see damage to the last commit.

**Test.** `tests/cases/store/damaged-wal-of-lone-log-gives-older-table`, which is expected to fail.
