# A DPDK id that another process unregistered held every token

**Found by** a tester of the host library.

**Symptom.** No token ended until the id's worker exited.

**Cause.** Unregistering wiped the id's record, and left its place in the worker busy. Taking it offline from another process did the same.

**Fix.** The record names the id's place. Whoever unregisters the id, takes it offline or takes it over evicts that place from the tree.

**Test.** `tests/cases/api/dpdk-unregistered-id-holds-tokens-for-good`.

**Cost.** An unregistered id keeps its place, and `gracetree status` shows it as idle.
