# A ninth opener at once missed a restore

**Found by** a reader of the code.

**Symptom.** A backup that was written over its segment kept the original's id.

**Cause.** Each test of the tripwire makes one of its eight pieces again. With eight testers preempted, the ninth found its piece whole.

**Fix.** Tests that have no result yet are counted, and a ninth waits for them.

**Test.** `tests/cases/host/ninth-opener-misses-a-restore`.

**Cost.** If eight openers in a row are killed inside that test, the domain needs `gracetree segments --vouch`.
