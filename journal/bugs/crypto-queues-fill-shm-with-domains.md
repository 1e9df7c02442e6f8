# DPDK's crypto queues filled `/dev/shm` with domains

**Found by** a tester of the host library.

**Symptom.** `rte_cryptodev_configure` failed in 64 MiB. With room, 2 devices took 886 MiB and 263 threads.

**Cause.** DPDK initialises two variables for each queue pair, and each made a domain at once.

**Fix.** Past a process's first four variables, the domain is made at the first registration. Until then the variable counts its tokens itself, and each is over at once.

**Test.** `tests/cases/api/crypto-queues-fill-shm-with-domains`.

**Cost.** A lack of room shows in `thread_register`, and no longer in `init`.
