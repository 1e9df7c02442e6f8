# A coordinator whose etcd could not start kept every large batch

**Found by** a reading of the stores, and shown with the real programs.

**Symptom.** Another program had one coordinator's etcd port. After 51 changes of over 1 MiB, with a log limit of 24 MiB, it had 51 files in `archive/large`, and the others had none. Nothing bounded that.

**Cause.** An archive takes deposits before it is filled, for the sake of cold restarts. But it trims only when it can read etcd's head.

**Fix.** An archive that has not kept up for 2 s takes eight more deposits, and then none until it copies again. The other standby takes them, or else they go through etcd.
The count is in memory, so each start of the agent allows eight more.

**Test.** `Deposits.ACoordinatorThatCannotTrimTakesOnlyAFew`.
