# A real-time thread's client never sent anything

**Found by** a tester of the classifier's clients.

**Symptom.** A pinned `SCHED_FIFO` thread that made a client and polled on got no receipt, not even at the timeout.

**Cause.** The client's thread inherited its maker's core and priority.

**Fix.** For a real-time maker it is started as the library's service threads are: with the ordinary policy, on the process's
other cores.

**Test.** `tests/cases/classifier/client-thread-starves-behind-its-maker`.

**On the way.** An ordinary maker's client still inherits its cores, which a program may have chosen for it. The threads of
the classifier's compiler and builder were not changed.

**Cost.** None expected.
