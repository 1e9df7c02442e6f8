# The fencing program powered off the last copy of a lost log

**Found by** A tester of membership.

**Symptom** After `log-lost` the root named the refused host as silent, had it powered off, and then took writes as if
nothing were lost.

**Cause** A refused host is in no claim, so it looked silent. `log-lost` was only a time in one root's memory, and only
for members of the ledger.

**Fix** The root keeps every replica that it refuses for its history in the store's head, until that one is fenced or
replaced. Such a host is not silent, and nobody is powered off meanwhile. See [positive-proofs.md](../positive-proofs.md).

**Test** `tests/cases/members/fence-program-powers-off-last-copy`, and
`ProtocolRoot.ALostLogOutlastsItsHostsSilenceAndTheRootAndAddsNoBatch`.

**Cost** The head has a new field, in format 3. Stopping that host's agent no longer lets writers go on.
