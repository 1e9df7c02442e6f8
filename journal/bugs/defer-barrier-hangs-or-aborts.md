# `defer_rcu`'s waits deadlocked on callbacks

**Found by** a tester of the clients and connectors.

**Symptom.** Three uses that are legal on liburcu hung or aborted.

**Cause.** Deferred functions shared the default helper, and their waits were `rcu_barrier`.

**Fix.** They have a helper of their own, and their waits are for that alone.

**Test.** `tests/cases/api/defer-barrier-hangs-or-aborts`.

**On the way.** `rcu_barrier` still waits for deferred functions, which liburcu's does not. Programs may rely on that since 0.4.0, and an
early return would be worse than a wait.

**Cost.** None expected.
