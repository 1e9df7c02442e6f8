# `pthread_cancel` in a large allocation aborted the process

**Found by** a tester of frees and the heap.

**Symptom.** SIGABRT in `allocate_extent`, `reserve`, `region`, `list` and `remove_if_abandoned`.

**Cause.** They joined threads or closed files, which are cancellation points, under `noexcept`.

**Fix.** Cancellation is held off there, and in `remove`.

**Test.** `tests/cases/host/cancel-in-a-large-extent-aborts`.

**Cost.** None expected.
