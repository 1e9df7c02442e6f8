# Eight paused writers blocked a table

**Found by** a tester of the rule table.

**Symptom.** Every change timed out until one of them ran again.

**Cause.** A writer that has lost its turn keeps its desk, and there were eight.

**Fix.** The phase names a place. When paused writers keep the desks of all, a rival puts a spare desk, a region, in one of them.

**Test.** `tests/cases/classifier/eight-paused-writers-block-table`, and
`WriterLocks.MorePausedHoldersThanWorkspacesArePassedAndTheirSpareWorkspacesAreUsedAgain` and `Pairs.AnyNumberOfPausedWritersArePassed`.

**On the way.** More bits for the desk would have had to come from the epoch or the count of handovers, and neither can wrap sooner. The
Spin model has no spare desks; the stress test is their check.

**Cost.** One more load in each check of the turn, and 320 KiB for each spare desk. The format is unchanged.
