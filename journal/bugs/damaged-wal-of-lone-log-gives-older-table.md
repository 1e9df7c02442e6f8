# A damaged `log.sqlite-wal` gave an older table, and nothing said so

**Symptom.** After a power loss, one zeroed sector of the only coordinator's write-ahead log lost confirmed changes, and so did a deleted or emptied file.
`status` exited with 0.

**Cause.** The latest batches were only in that file, and SQLite takes a bad checksum, or no file, for its end.

**Fix.** [A log of our own](../lone-log.md), in which damage cannot look like the end. One damaged copy is mended, and otherwise the log is refused.

An earlier release's write-ahead log is checked before SQLite opens it for the conversion. It is refused if its header is bad, or if a bad frame is followed
by a commit whose checksum a later frame continues. 0.4.0 could leave that in a sound log, by a kill before a flush and then a power loss. Starting and
stopping that release once clears such a false alarm. Damage to an old log's last commit still cannot be seen.

**Tests.** `LoneLog.*`; the cases `damaged-wal-of-lone-log-gives-older-table`, and `zeroed-header-of-wal-gives-empty-table` for the old format.
