# `call_rcu_before_fork` deadlocked with a callback that waited for another helper

**Found by** a tester of the host library, from a lead.

**Symptom.** A callback called `rcu_defer_barrier` while another thread called `call_rcu_before_fork`. Both hung for good.

**Cause.** The hook paused the helpers one by one, and held the deferred functions' while it waited for the callback that needed it.

**Fix.** If a helper does not pause within 20 ms, the hook resumes the others, waits for that one, and starts again with twice the patience.

**Test.** `tests/cases/api/fork-hook-deadlocks-with-defer-barrier`.

**On the way.** No fixed order serves, since a deferred function may call `rcu_barrier`. Starting again at the first busy helper would seldom get
through with one for each core.

**Cost.** The hook may wait for a long callback more than once.
