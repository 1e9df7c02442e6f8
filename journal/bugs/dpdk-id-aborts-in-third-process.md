# A third process aborted as it took over a DPDK id

**Found by** a tester of the host library.

**Symptom.** "the domain is full", and SIGABRT.

**Cause.** Each process kept a place for each id that it had registered or used, and an id had two.

**Fix.** Registering takes no place. A process that takes over an offline id marks the place that it leaves, and that place's process gives it up at its next patrol. A full domain is waited for.

**Test.** `tests/cases/api/dpdk-id-aborts-in-third-process`.

**Cost.** An id's first `thread_online` takes tens of microseconds. Stopped processes give up nothing, so after 20 s without a place the program still ends.
