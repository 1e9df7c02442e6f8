# A host whose rules lay thinly never built a confirmed load

**Found by** a tester of the fixes to the room.

**Symptom.** A load within the room was confirmed while one host was paused. That host then failed with "the heap is full" for good.

**Cause.** Only a failed edit made a replica pack its rules. A load was taken to be refusable, which one that is in the log is not.

**Fix.** The staging thread packs the rules first if the free spans would not hold the new table, or if the last build ran short. A mutex
keeps that apart from batches, snapshots and restores.

**Test.** `tests/cases/classifier/paused-fragmented-host-never-builds-load`, and `Room.RulesThatReplacementsHaveSpreadAreGatheredForALoad`.

**Cost.** One uncontended lock for each batch. Edits wait while a host packs.
