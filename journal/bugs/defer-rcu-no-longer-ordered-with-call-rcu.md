# `defer_rcu` lost its order with `call_rcu`

**Found by** a tester of the fixes to the liburcu layer.

**Symptom.** A deferred function overtook the same thread's earlier callback. The manual of 0.4.0 gave both one queue.

**Cause.** The fix for [`defer_rcu`'s waits](defer-barrier-hangs-or-aborts.md) gives it a helper of its own.

**Fix.** None: liburcu promises no such order, and programs that are right on it need the separate helper. The changelog gives the upgrade
step.

**Test.** None, since the new behaviour is meant.

**Cost.** A program that relied on the order must use one of the two calls for both.
