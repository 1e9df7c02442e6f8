# A test of turns failed when its threads did not overlap

**Found by** a full run of the tests on a crowded machine.

**Symptom.** In `CoreSharing.ThreadsThatMayRunOnSeveralCoresKeepThatFreedom`, two threads had never paused.

**Cause.** Each thread read for its own 300 ms. One that got a core late, or hardly at all, met no rival, and rightly did not pause.

**Fix.** Every thread reads on, with the same checks, until all have paused.

**Test.** Beside 30 spinning programs on each of two cores, the old test failed 7 runs of 15, and the new one none of 13.

**Cost.** None.
