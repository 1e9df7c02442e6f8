# `rcu_barrier` hung under `mlockall(MCL_FUTURE)` and the usual limit

**Found by** a tester of the host library.

**Symptom.** With `ulimit -l` and `ulimit -s` at 8 MiB, no deleter ran, no stall was reported, and `rcu_barrier` never returned.

**Cause.** A new thread's stack counted against the limit on locked memory, so none of the library's threads could start.

**Fix.** If that limit refuses a stack, `OwnThread` starts the thread on an unlocked one of the usual size. The stack is unmapped when the thread is
joined. A detached thread's stack is unmapped at a later start.

**Test.** `tests/cases/api/barrier-hangs-under-locked-memory`.

**On the way.** Small stacks would fit the limit, but deleters are the program's code and could overflow them. At first a `call_rcu` helper
[was left out](call-rcu-aborts-when-own-threads-take-the-locked-room.md).

**Cost.** Such stacks can be swapped out.
