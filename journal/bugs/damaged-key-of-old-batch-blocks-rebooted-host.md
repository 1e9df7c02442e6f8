# A damaged key in a lone log's index kept a rebooted host out

**Found by** a tester of the stores.

**Symptom.** After one bit flipped in an old batch's key, the host stayed `catching-up`, the root spun, and nothing said why.

**Cause.** SQLite ends a range at such a key with no error. `Backfill` looked for damage only in values that it got, and repeated the read at once.

**Fix.** On a lone coordinator, no value where a batch is expected is damage too, so the host starts from a checkpoint.

**Test.** `tests/cases/store/damaged-key-of-old-batch-blocks-rebooted-host`.

**Cost.** One comparison for each read of old batches.
