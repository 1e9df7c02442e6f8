# A DPDK domain is unmapped under a paused reader

**Found by** a tester of fixes.

**Symptom.** A worker is paused inside `rte_rcu_qsbr_quiescent`. Another thread unregisters its id from over eight variables, and opens more. The worker then crashes. 0.6.0 crashes on that program too, elsewhere.

**Cause.** [Giving up unused domains](dpdk-freed-variables-fill-shm.md) waits only for writers.

**Fix.** A thread pins the handle when it takes an id, and the quick calls serve only that thread. The pin ends when the thread unregisters the id itself, ends,
or takes another id while the variable is unused. An id that was unregistered on its way online goes offline at its next call.

**Test.** The case of this name. Its workers also report on ids that another thread has brought online, though that half never crashed.
The case paused its workers after 0.1 s, and once hung on two cores. With a shorter time, a worker was seen paused in an id's first call, with a lock that the thread which ends the pause needs. It now waits for those calls.

**Cost.** `quiescent` and `thread_offline` compare one more number: `quiescent` took 1.21 ns for 1.07, in one run. An id's first call in another thread is a slow one. A retired variable keeps its domain until its workers move on.
