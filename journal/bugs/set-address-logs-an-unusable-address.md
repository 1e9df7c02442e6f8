# `host set-address` logged an address that no cluster file may have

**Found by** Trying the feature as a user would, before any release had it.

**Symptom** In a cluster without TLS, an address off loopback was logged, and only then refused for the cluster file. So were wildcard and multicast addresses. `history` listed no change of address.

**Fix** The root checks the address before it logs it, and `history` lists the change.

**Test** The case `set-address-logs-an-unusable-address` failed before the fix.
