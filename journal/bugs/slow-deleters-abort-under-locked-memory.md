# Slow deleters aborted a program with little memory to lock

**Found by** a reader of the code.

**Symptom.** After `mlockall` under `ulimit -l` of 1 MiB, 300 slow deleters ended in `bad_alloc`.

**Cause.** The pool called in threads until `malloc` failed, and expected only a lack of threads.

**Fix.** It goes on with the threads that it has.

**Test.** `tests/cases/api/slow-deleters-abort-under-locked-memory`.

**Cost.** None.
