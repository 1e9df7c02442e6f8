# A writer without housekeeping read places past the bound

**Found by** a reader of the manual, where that contradicted the third rule.

**Symptom.** With 2,000 stopped guards, the writer evicted them all itself, though another process kept house.

**Cause.** The bound of 512 places in a grace period applied only if the writer's own handle had a housekeeper.

**Fix.** It applies while any housekeeper calls the roll. With none, the writer must go on, or nothing would be freed; it still visits only
processors that are behind.

**Test.** `Guards.AWriterWithoutHousekeepingLeavesMostOfThemToAnotherHandlesHousekeeper`.

**Cost.** Such a grace period waits for a housekeeper to wake. At first one that runs no frees
[did not](poll-waits-half-a-second-beside-no-frees-watcher.md).
