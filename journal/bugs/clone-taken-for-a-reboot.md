# A clone with the same card address counted as a reboot

**Found by** A tester of membership.

**Symptom** Frees ran under the original's readers, while its agent was stopped.

**Cause** The packaged agent could not read the firmware's UUID, and fell back on a network card's address, which moves
with a copied machine.

**Fix** A reboot needs the UUID, which the unit now lets its group read. A card's address serves only if every member is
on loopback and the root runs under the prover's boot id.

**Test** `tests/cases/members/clone-taken-for-a-reboot`, and
`ProofOfRestart.ACardsAddressProvesARebootOnlyIfTheClusterIsOnOneMachine`.

**On the way** `LoadCredential` would fail the unit where the file exists but cannot be read.

**Cost** An agent that runs without the unit, as another user than root, must be given that file, or a reboot needs a
fence. So does a machine with no UUID, and a reboot that comes before the upgraded agent's first session.
