# A forked reader hung in its signal handler

**Found by** a tester of the clients and connectors.

**Symptom.** The child's first `rcu_read_lock` allocated inside a handler that had interrupted `malloc`.

**Cause.** The fork dropped the processor and left the flag which said that there was one.

**Fix.** `rcu_register_thread` and `rcu_bp_after_fork_child`, which liburcu asks of a child, look for the processor and make it.

**Test.** `tests/cases/api/forked-reader-hangs-in-signal-handler`.

**On the way.** Making the processor in the fork handler would also serve a child that does neither. It made children read the environment
before they could set it, and caused [another bug](fork-by-registered-thread-allocates.md), so it was undone.

**Cost.** None expected.
