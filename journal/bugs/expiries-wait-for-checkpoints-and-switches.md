# Expiries waited for checkpoints and switches

**Found by** timing expiries through a reload of 43 million rules.

**Symptom.** Rules stayed in force for seconds past their deadlines. So did a loaded rule whose deadline passed during the build.

**Cause.** The root's applier proposed expiries, and also wrote checkpoints and rollback images.

**Fix.** [Checkpoints have a thread of their own, and a lookout proposes during a switch](../frozen-checkpoints.md).

**Test.** `Checkpoints.ACoordinatorAppliesRecordsWhileItWritesOne`, `Checkpoints.TheRootProposesWhileItStoresTheStateFromBeforeALoad`, `ExpiryDuringASwitch` and
`ProtocolLoad.WaitsForTheRootsOwnBuildButNotForEver`.
