# A forked reader hung in its signal handler

**Found by** a tester of the clients and connectors.

**Symptom.** The child's first `rcu_read_lock` allocated inside a handler that had interrupted `malloc`.

**Cause.** The fork dropped the processor and left the flag which said that there was one.

**Fix.** Registering looks for the processor. A thread that is still registered at the fork, or calls `rcu_bp_after_fork_child`, gets a new
one at once.

**Test.** `tests/cases/api/forked-reader-hangs-in-signal-handler`.

**On the way.** Doing so for every thread that had ever read made children read the environment before they could set it.

**Cost.** A fork by a registered thread sets 12 MB aside in the child.
