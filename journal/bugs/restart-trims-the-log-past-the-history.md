# A lone coordinator that is killed can lose its whole history

**Found by** the independent check of 0.8.0's promises, while it looked for the cause of [another loss](growth-stops-the-history.md).

**Symptom.** After a kill under load, `rules history`, `list --at-revision` and `revert` reach back only to the last checkpoint. No rule is lost. With several coordinators, the gap is filled from another.

**Cause.** A coordinator offers the root no checkpoint that is past its flushed history. But a restarted agent took all before its first batch for flushed.
So the log was trimmed before the keeper had taken from it what the killed agent had not written.

**Fix.** The keeper starts from the end that its index states.

**Test.** The case of this name.

**Cost.** After such a restart, the coordinator offers its newest checkpoint only once it has been given a batch.

**A fault of the first fix.** Every coordinator held its checkpoints back until its first batch. One that had fetched a checkpoint of the very end of an idle log got no batch, and never became ready.
`Checkpoints.CoordinatorsThatStartWithDamagedCopiesMendThemFromEachOther` failed 30 of 57 runs on crowded cores, and none of 32 once only a lone coordinator waited for that batch.
