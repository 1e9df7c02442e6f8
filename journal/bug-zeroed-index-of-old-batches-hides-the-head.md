# Damage to old batches' entries in a lone log's index can hide its head (open)

**Found by** a tester of the stores.

**Symptom.** With one such sector zeroed, the log is refused with "its head is missing", and a rebooted host stays out. Every row is whole.

**Cause.** SQLite's search for the head passes through those entries. The copy that mends a log reads through the same index.

**Fix.** None has been tried. The copy could scan the table with `NOT INDEXED`.

**Test.** `tests/cases/store/zeroed-index-of-old-batches-hides-the-head`, which is expected to fail.
