# A client could not reach its agent once the main thread had ended

**Found by** a tester of the clients. 0.4.0 has it too.

**Symptom.** After `pthread_exit` in `main`, every load was refused, and so was every change once the agent had restarted.

**Cause.** The sockets were named through `/proc/self/fd`. That is the first thread's, and is empty once it has ended.

**Fix.** They are named through `/proc/thread-self`, as are an agent's own mappings and the output of `etcd --version`.

**Test.** `tests/cases/classifier/client-cannot-reach-agent-after-main-thread-exits`.

**On the way.** The same mistake [spared a fenced host's reader](fence-spares-reader-whose-main-thread-ended.md).

**Cost.** None.
