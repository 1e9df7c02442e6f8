# The library's threads could use a service lcore's core

**Found by** a reader of the code.

**Symptom.** They were allowed on a core that `-s` had reserved.

**Cause.** `rte_get_next_lcore` skips service lcores.

**Fix.** Lcores of every role are counted.

**Test.** `tests/cases/api/dpdk-threads-take-a-service-core`.

**Cost.** None.
