# Changes accepted after a disk error and a restart were lost at a power loss

**Found by** A tester of the stores.

**Symptom** A disk failed writes for a while, and the agent was restarted. Ten changes were then accepted and flushed,
and were gone after a power loss.

**Cause** The failed commit's frames stayed in the page cache, marked clean. The new SQLite connection recovered them
and appended after them, so the log on the disk had a hole, and recovery dropped all that followed.

**Fix** A store that opens copies its whole log into the database, which writes and flushes each page again. It then
commits once, so that the emptied log is flushed too: a part of the old one, replayed over the newer database, would
corrupt it.

**Test** `tests/cases/store/accepted-lost-after-failed-flush`.

**On the way** Dropping the cached pages would also do, but the kernel may ignore that advice.

**Cost** A few flushes at each start. A store no longer opens on a disk that takes no write at all.
