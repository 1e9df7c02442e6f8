# `rcu_quiescent_state` left a thread offline

**Found by** a tester of the clients and connectors.

**Symptom.** A thread that resumed with it had its object freed. On liburcu it is protected.

**Cause.** The call returned at once for an offline thread.

**Fix.** It brings a registered thread online.

**Test.** `tests/cases/api/qsbr-quiescent-leaves-thread-offline`.

**Cost.** None expected.
