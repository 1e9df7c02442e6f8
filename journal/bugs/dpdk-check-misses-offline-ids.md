# A DPDK check said no although every id was offline

**Found by** a tester of the host library.

**Symptom.** With 4,096 ids that had just gone offline, `rte_rcu_qsbr_check` without waiting gave 0 up to 28 times; with 256, once. DPDK gives 1 at once,
and a defer queue relies on that when it is full or deleted.

**Cause.** A check sampled only 128 of the ids that lingered in the tree.

**Fix.** It goes on until it meets an id that is online and late.

**Test.** `Dpdk.OneCheckSeesAnyNumberOfIdsThatHaveJustGoneOffline`.

**Cost.** One check may visit every lingering id, as each of DPDK's own visits every id.
