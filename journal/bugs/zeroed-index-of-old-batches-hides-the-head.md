# Damage to old batches' entries in a lone log's index can hide its head

**Found by** a tester of the stores.

**Symptom.** With one such sector zeroed, the log is refused with "its head is missing", and a rebooted host stays out. Every row is whole.

**Cause.** SQLite's search for the head passes through those entries. The copy that mends a log read through the same index.

**Fix.** The copy lists the table's rows with `NOT INDEXED`, and reads each by its rowid. If that fails, as when the table's own pages are hit, it
reads through the index as before.

**Test.** `tests/cases/store/zeroed-index-of-old-batches-hides-the-head`.

**Cost.** While it copies, the coordinator keeps every key in memory. A copy that fails is tried both ways.
