# A seal outlives the operator's word

**Found by** reasoning about what a coordinator that is left out can still do. Release 0.7.0 has the same rules.

**Symptom.** A coordinator is stopped cleanly and backed up. Its witness is paused or cut off, so it starts on the operator's word, and confirms changes with the third. Later that backup is put back
while the third is away, and the witness wakes. The witness confirms the seal, and those two serve without the changes.

**Cause.** A witness confirms a seal once, and it never heard that this disk had run again.

**Fix.** [A seal is a lease](../seal-leases.md), and the word waits until the witness has answered or the lease is over.

**Test.** `tests/cases/store/seal-outlives-a-vouch`, the kind `sealed` of `restart-sim` with five planted bugs, and `EtcdInPlace.AWordWaitsForTheWitnessOfASealThatAnEarlierAgentTook`.

**Cost.** A word may wait 33 s, or 17 minutes after three faults. A reboot that outlasts the lease no longer has a proof.
