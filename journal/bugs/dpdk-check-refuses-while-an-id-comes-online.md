# A DPDK check failed while an id was coming online

**Found by** a tester of the host library.

**Symptom.** `rte_hash_add_key` refused about 1 key in 1,000 that had room, although every reader had been offline since the deletion.

**Cause.** An id that lingers in the tree begins its section and only then reports. In between it looked late.

**Fix.** An id writes its record, with the newest token, before it enters. If the tree waits only for ids that are not yet busy, the check goes by the records, as DPDK's does.

**Test.** `tests/cases/api/dpdk-check-refuses-while-an-id-comes-online`.

**Cost.** A load and a store in `thread_online`. Such a check reads every record.
