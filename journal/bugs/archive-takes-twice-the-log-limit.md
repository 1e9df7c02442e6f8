# A coordinator's archive took twice the log's limit

**Found by** a tester of storage.

**Symptom.** The log was nearly filled with small batches, trimmed, and filled again with large ones. With a limit of 400 MiB, `archive/` had 721 MB.

**Cause.** SQLite kept the pages that the trim had freed, and large batches and loaded files lie beside the database.

**Fix.** The database gives back all but 8 MiB of its unused pages, a few at each round, and at least as fast as large batches arrive. Its write-ahead
log is cut back to 8 MiB. An earlier release's database is written anew the first time that a trim leaves it small.

**Test.** `tests/cases/store/archive-takes-twice-the-log-limit` and `ArchiveRoom.*`.

**Cost.** After a trim, the pages that are still in use may be written once more.
