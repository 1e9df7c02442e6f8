# A test of the event loop took slowness for a lost job

**Found by** A run of `SharedLoop.NoHandlersOverlapAndNoJobIsLost` beside the simulator's soak.

**Symptom** Its jobs had not all finished after 60 s.

**Cause** The test's. Its handlers yield 6,000 times. On one core with eight busy loops that takes 110 s, and no job is lost.

**Fix** It waits for as long as jobs keep finishing.

**Test** Itself, beside those loops.

**Cost** None.
