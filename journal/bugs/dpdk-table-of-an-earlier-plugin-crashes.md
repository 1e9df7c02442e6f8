# DPDK's tables crash if a plugin of plain DPDK was loaded first (open)

**Found by** a reader of the code.

**Symptom.** A later plugin that uses gracetree gives its variable to `rte_hash`, and the process crashes.

**Cause.** The loader has bound `librte_hash` to DPDK's own `librte_rcu`, which misreads the variable.

**Fix.** None. A library cannot undo that binding. Link every plugin with `gracetree-dpdk`, or load such a one first.

**Test.** `tests/cases/api/dpdk-table-of-an-earlier-plugin-crashes`, marked as open.

**Cost.** None.
