# A writer aborted if `malloc` failed

**Found by** a tester of the host library.

**Symptom.** At its `ulimit -d`, a process ended in `make`. `Domain::defer` threw `std::bad_alloc`.

**Cause.** A writer's cache of blocks and its note of its frees grew inside `noexcept` calls.

**Fix.** Both are optional, so the writer goes on without: blocks come from the heap and go back to it, and housekeepers run the frees. `Domain::defer` gives `memory_full`, as the C call does.

**Test.** `tests/cases/host/writer-aborts-when-malloc-fails`.

**Cost.** Writes are slower while `malloc` fails.
