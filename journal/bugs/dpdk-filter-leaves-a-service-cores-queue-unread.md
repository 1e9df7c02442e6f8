# With a service core, the DPDK filter left one queue of each port unread

**Found by** a tester of the tracker and its connectors.

**Symptom.** A third of the frames were lost, and no total showed it.

**Cause.** Queues were counted by `rte_lcore_count`, which includes service cores.

**Fix.** The filter sets up a queue for each core that it runs on.

**Test.** `tests/cases/classifier/dpdk-filter-leaves-a-service-cores-queue-unread`, which fails on 0.6.0.

**Cost.** None.
