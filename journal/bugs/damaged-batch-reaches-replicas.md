# A replica that was behind applied a damaged batch

**Found by** a tester of the operator's tools, as a lead.

**Symptom.** One bit of the only coordinator's `log.sqlite` flipped. A replica that was fed from it held a rule that nobody
wrote, and stopped only at the next batch.

**Cause.** A stored batch has no checksum: its hash is in the next batch. `Backfill` sent what it read without comparing the two.

**Fix.** The root sends a stored batch only once the next batch, or its own cache, confirms the hash. The last batch of a read
waits for the next read. At damage the root logs it, and reads again after each link timeout. It does not step down, since
a lone coordinator would then stop serving the sound replicas. The archive has a checksum for each batch, and a takeover's replay
checks the whole chain before it uses any of it.

**Test.** `ProtocolBackfill.AHostThatIsBehindIsNeverSentADamagedBatch` and `tests/cases/store/damaged-batch-reaches-replicas`.

**Cost.** A member that catches up from the store gets one batch of each read a read later. No format changes.
