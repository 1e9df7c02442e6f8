# Forked workers' copies of a DPDK variable were one domain

**Found by** a tester of the host library.

**Symptom.** One worker's `synchronize` hung on another's id.

**Cause.** Each child opened the domain that its copy named.

**Fix.** [Each copy has its own](dpdk-id-online-across-fork-is-unprotected.md).

**Test.** `tests/cases/api/dpdk-forked-workers-share-a-private-variable`.

**Cost.** A domain for each worker.
