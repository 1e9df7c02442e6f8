# A full DPDK defer queue freed inside `enqueue`

**Found by** a tester of the host library.

**Symptom.** With automatic reclaiming off, frees ran under a lock that the free function takes. With one enqueuer and one reclaimer on a queue without a lock, about 5,000 of 2 million entries were freed twice.

**Cause.** An enqueue that found the queue full made room, whatever `trigger_reclaim_limit` and `max_reclaim_size` said.

**Fix.** An enqueue frees only where DPDK's does, and otherwise gives `ENOSPC`.

**Test.** `tests/cases/api/full-defer-queue-frees-inside-enqueue`.

**Cost.** None.
