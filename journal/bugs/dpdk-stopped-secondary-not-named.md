# A stopped DPDK process's lcore was not named

**Found by** a tester of the host library.

**Symptom.** The only reading process was stopped while online. The writer had started a token, as an enqueue does, and nothing was reported.

**Cause.** A process began to keep house only when it read, or when a check failed.

**Fix.** Starting a token does so too, once any id has been registered.

**Test.** `Dpdk.AWriterThatHasOnlyStartedATokenNamesAStoppedProcesssLcore`.
