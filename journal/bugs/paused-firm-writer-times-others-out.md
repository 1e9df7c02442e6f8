# A writer paused in a switch, as `kOnlyInserter` or with `keep_old` timed all others out

**Found by** a reader of the manual, which gave it as a limit.

**Symptom.** Other writers got `timed_out` after 10 s.

**Cause.** Recovery could not make those swaps fail, so their turns were never taken.

**Fix.** A late switch now fails, because recovery changes the tag of the pointer to the old root. `kOnlyInserter` is an ordinary writer,
since all totals are now exact. **`keep_old` is still open.**

**Test.** `WriterLocks.ASwitchThatIsPausedBeforeItsSwapIsPassedAndThenFails` and `Pairs.AnyNumberOfPausedWritersArePassed`.
`tests/cases/classifier/paused-keep-old-writer-blocks-others` shows what is open.

**On the way.** Passing a `keep_old` writer was designed and given up. Its swap fails only if its slot changes, and every bit of a slot is
the block or the fingerprint, so the version must be copied. The original would then be nobody's to free: such readers are under another
tracker, so the domain may not, and the caller never hears of it. Each pass also leaves debris, which in the end replaces the index under
those readers. A timeout seemed better than a leak or an early free.

A second attempt let such a writer be passed like any other. The case then passed, and so did all of 40 insertions beside a stopped replacer, of which 6
had timed out. But the domain retired three blocks that the caller was never told of, which for readers under another tracker is an early free.

| Way round that | Why not |
|---|---|
| Only writers without `keep_old` pass | An insertion has no old version to keep, so it says nothing of who reads |
| Leave the late swap alone, and hold back only changes of that rule | It would then take effect in an epoch that it was not made for, behind a conditional change or a rebuild |
| The passer makes the paused writer's replacement for it | It spares a lane its copy, but not a turn its abandoned version or its debris |
| Never free what a pass unlinks | A writer that is merely preempted is passed too, so the leak has no bound |
| Keep those blocks until the caller has freed one that it was given later, which proves a grace period of its tracker | It seems sound, and is not built. It needs a crash-safe list in the table, a way to ask the heap whether a block was freed, and a model |

**Cost.** With `kOnlyInserter`, a change of one edit that has `Terms` is staged, as it is for other writers.
