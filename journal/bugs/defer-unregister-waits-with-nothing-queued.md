# `rcu_defer_unregister_thread` waited with nothing queued

**Found by** a tester of the host library.

**Symptom.** A worker hung as it unregistered, while an online thread joined it.

**Cause.** Each barrier of `defer_rcu` waited for a grace period.

**Fix.** A thread's own barrier returns at once if all its calls have run, and `rcu_defer_barrier` if everybody's have.

**Test.** `tests/cases/api/defer-unregister-waits-with-nothing-queued`.

**Cost.** None.
