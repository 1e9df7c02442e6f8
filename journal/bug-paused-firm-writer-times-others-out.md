# A writer paused in a switch, as `kOnlyInserter` or with `keep_old` timed all others out

**Found by** a reader of the manual, which gave it as a limit.

**Symptom.** Other writers got `timed_out` after 10 s.

**Cause.** Recovery could not make those swaps fail, so their turns were never taken.

**Fix.** A late switch now fails, because recovery changes the tag of the pointer to the old root. `kOnlyInserter` is an ordinary writer,
since all totals are now exact. **`keep_old` is still open.**

**Test.** `Turns.ASwitchThatIsPausedBeforeItsSwapIsPassedAndThenFails` and `Pairs.AnyNumberOfPausedWritersArePassed`.
`tests/cases/classifier/paused-keep-old-writer-blocks-others` shows what is open.

**On the way.** Passing a `keep_old` writer was designed and given up. Its swap fails only if its slot changes, and every bit of a slot is
the block or the fingerprint, so the version must be copied. The original would then be nobody's to free: such readers are under another
tracker, so the domain may not, and the caller never hears of it. Each pass also leaves debris, which in the end replaces the index under
those readers. A timeout seemed better than a leak or an early free.

**Cost.** With `kOnlyInserter`, a change of one edit that has `Terms` is staged, as it is for other writers.
