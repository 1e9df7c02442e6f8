# A host left while its earlier incarnation was still a member

**Found by** A tester of membership.

**Symptom** `host leave` said that the host had left, and no change came into force again.

**Cause** Only a running host releases its earlier incarnations, and the leave did not wait for that.

**Fix** A leave is refused while an earlier incarnation cannot be proved gone, and is sent only once the ledger has
none.

**Test** `tests/cases/members/left-host-holds-every-free`.

**Cost** None expected.
