# An online qsbr thread's signal handler read freed memory

**Found by** a tester of the host library.

**Symptom.** With two qsbr threads on a core, a third of their signal handlers had an object freed under `rcu_read_lock`. Release 0.4.0 has it too.

**Cause.** A safe point pauses outside every section, and qsbr's `rcu_read_lock` is empty. Likewise `rcu_read_ongoing` was true before
`rcu_thread_online` had begun its section.

**Fix.** A qsbr thread blocks its signals for a pause, as if it were waiting for the core. It does the same [for each change of state](qsbr-reads-freed-around-a-change-of-state.md).

**Test.** `tests/cases/api/qsbr-handler-reads-freed-in-a-pause`, with a scene for each.

**On the way.** A test in `rcu_read_lock` would keep signals prompt, but would cost every read, and leave out programs that are already compiled.

**Cost.** Two system calls for each pause of a qsbr thread, and a signal to it waits for its turn: up to a round.
