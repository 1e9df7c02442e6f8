# One damaged batch unseated a lone root every second, and kept its host out for good

**Found by** a tester of the stores, as a lead.

**Symptom.** One bit of `log.sqlite` went bad, and the host lost its memory. The coordinator's replica was whole, but the host stayed `catching-up`, and the root
stepped down about once a second.

**Cause.** Two fixes had each added a check of stored batches. The store's came first and failed the read, which a root takes for a dead store. And a host could only
wait before the damage, until a trim that needed its own writes.

**Fix.** Only the root checks what it sends. If a coordinator's replica is past the damage, a host that has yet to join is told to start from a checkpoint beyond it,
which that coordinator then writes. A lone root also treats a value that is no batch at all as damage.

**Test.** `tests/cases/store/damaged-batch-blocks-rebooted-host` and `ProtocolBackfill.AHostThatIsBehindIsNeverSentADamagedBatch`.

**On the way.** If the only coordinator's replica is behind the damage too, and no checkpoint is past it, nothing can be skipped. That is the loss of its disk.

**Cost.** None.
