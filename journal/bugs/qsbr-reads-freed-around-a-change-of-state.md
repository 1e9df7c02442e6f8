# A signal in a qsbr thread's change of state led to early frees

**Found by** a tester of the host library.

**Symptom.** A handler had its object freed during the thread's first `rcu_register_thread`, though `rcu_read_ongoing` was true. So had a wrapper of
`malloc`. Release 0.4.0 has the fault too. And a handler that went online and offline inside `rcu_thread_online`, `synchronize_rcu` or `rcu_barrier`
left the thread's own later reads unprotected. That came with [an earlier fix](qsbr-handler-reads-freed-in-a-pause.md), and was never released.

**Cause.** The flag behind `rcu_read_ongoing` and the processor's mode changed in two steps, and a handler could land between them.

**Fix.** One function changes both, with signals blocked. Pauses and the thread's end already blocked them. An unplaced section covers an online
thread while it takes its place.

**Test.** In `tests/cases/api`: `qsbr-reads-freed-around-a-change-of-state`, which aims signals at each change,
`qsbr-handler-reads-freed-in-first-register` and `qsbr-thread-left-idle-by-handler-that-goes-online`.

**On the way.** No order of the two steps is right: with the flag first the handler's read is unprotected, and with the flag last the thread's is.
Making a nested online spell an interrupt needs no system call, but goes wrong if a handler or a wrapper leaves the thread online.

**Cost.** Two system calls to go online, offline, register or unregister, and so four in an online thread's `synchronize_rcu` or `rcu_barrier`.
Reads and quiescent states are unchanged.
