# One failed read had a sound archive set aside

**Found by** A tester of the stores.

**Symptom** One `pread` failed with EIO, and the archive was renamed as damaged. If it held the last copy of some
batches, the cluster never started.

**Cause** SQLite reports EIO from a read as `SQLITE_CORRUPT`, which the store took for damage.

**Fix** The store asks both of its files for their last `errno`. If there is one, the failure is an error and no damage,
and the next call opens a fresh connection, since that number is never cleared.

**Test** `tests/cases/store/read-error-sets-archive-aside`.

**On the way** `sqlite3_system_errno` is not set for this result. Demanding the same failure twice would still take a
lasting error for damage. Archives that were set aside are not served: one may hold a history that was given up.

**Cost** An archive with a sector that never reads is no longer replaced by itself. The log says `cannot read the
archive`, and others answer for it.
