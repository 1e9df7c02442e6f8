# A forgotten leave was taken for a lost log

**Found by** A reader of the protocol's code.

**Symptom** A host was cut off just as its leave was logged, and returned after 256 other departures and a trim. The root reported
`log-lost`, and accepted no record from any host.

**Cause** The ledger knew nothing of a host that had applied its own join, and the root took that for proof of a loss.

**Fix** It is proof only if the ledger remembers every departure since the end of that host's log.

**Test** `ProtocolScenario.AHostWhoseLeaveIsForgottenIsNoSignOfALostLog`.

**On the way** The host was still refused: see [the later fix](forgotten-leave-never-ends.md).

**Cost** A true loss goes unreported if only such a host shows it, after over 256 departures.
