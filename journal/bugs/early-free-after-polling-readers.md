# Polling `readers()` let a grace period pass an exempt guard

**Found by** a tester of the tree and the read side.

**Symptom.** `synchronize()` returned under an open guard.

**Cause.** The listing swapped an exempt processor out between its guards. Each new entry raised the count of a word that was
still active, until the count stopped and a late eviction could succeed.

**Fix.** The listing leaves exempt processors alone. Others enter again only after an opening, and each closing starts a grace
period, which restarts their count. The listing also looks again if the word changed meanwhile: by reading, it could miss a busy
processor that left a pause, took a guard and went idle.

**Test.** `tests/cases/host/early-free-after-polling-readers`. For the second race, `Overtaken.AListOfReadersHasABusyProcessorThatLeavesAWaitAndIdlesUnderAGuard`.

**Cost.** None expected.
