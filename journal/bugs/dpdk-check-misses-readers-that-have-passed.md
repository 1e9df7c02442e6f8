# A DPDK check failed after every reader had passed

**Found by** a tester of the host library.

**Symptom.** `rte_hash_add_key` refused a key that had room, in about 1 of 2,000 tries.

**Cause.** The check looked for lingering ids only under words marked `kSampled`. That mark is advice, which a climber can drop as an entrant arrives.

**Fix.** The check descends by watermarks, and refreshes each node, until it meets an id that is online and late.

**Test.** `tests/cases/api/dpdk-check-misses-readers-that-have-passed`.

**Cost.** A check that fails reads one path down the tree.
