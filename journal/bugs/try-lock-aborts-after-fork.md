# `try_lock` and `try_busy` aborted on a handle from before `fork()`

**Found by** a tester of the host library, as a lead.

**Symptom.** The child ended with `SIGABRT`, where the manual gives `Status::invalid`.

**Cause.** They shared the check of `lock()`, which has no status to return.

**Fix.** `try_lock`, which `try_busy` calls, returns `invalid` first.

**Test.** `Reported.ForkedChildrenNeitherUseTheParentsSlotNorRunItsCallbacks`.

**Cost.** One call and one load in `try_lock`.
