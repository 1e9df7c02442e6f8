# A writer that was itself paused blamed another

**Found by** a tester of the core. 0.4.0 has it too.

**Symptom.** After a stop of 0.25 s, a change in a section gave `timed_out`, though nobody used `keep_old` and the other writer had run all the time.

**Cause.** The clock was read again after the last look at the holder, so the waiter's own pause counted as the holder's.

**Fix.** Only time between two looks that found no progress counts. The wait for a lane with `keep_old` also looks once more before it gives up.

**Test.** The case `classifier/own-pause-is-blamed-on-another-writer`. It does not cover the lane.

**Cost.** One more reading of the clock for each look at a busy turn.
