# A domain that was proved gone still admitted readers

**Found by** A tester of membership.

**Symptom** A change was in force while a reader, which had opened the host's earlier domain after the proof, held the
old rule.

**Cause** That no process maps a segment now was taken to mean that none can again. The earlier domain was closed only
in some cases, and the proof went ahead in the others.

**Fix** The proof now looks for the segment's file in its directory. It closes one that still has a name, and fails if
it cannot, or cannot see that mount. The host's `status` says why. See [positive-proofs.md](../positive-proofs.md).

**Test** `tests/cases/members/released-domain-still-admits-readers`, and
`ProofOfRestart.ADomainThatHasANameMustBeClosedWhateverThatNameIsNow`.

**Cost** A container that is made again with a new `/dev/shm` needs a fence, unless `down` removed its domain or the kernel gives the new mount the
old one's device number.
