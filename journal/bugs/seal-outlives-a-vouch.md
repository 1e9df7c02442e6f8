# A seal outlives the operator's word (open)

**Found by** reasoning about what a coordinator that is left out can still do. Release 0.7.0 has the same rules.

**Symptom.** A coordinator is stopped cleanly and backed up. Its witness is paused or cut off, so it starts on the operator's word, and confirms changes with the third. Later that backup is put back
while the third is away, and the witness wakes. The witness confirms the seal, and those two serve without the changes.

**Cause.** A witness confirms a seal once, and it never heard that this disk had run again. Any contact with that coordinator, or a quorum with the third, would have ended the danger.

**Why it is open.** The witness and the old disk have exactly the input of a clean reboot while the third is gone, which must need no person. A seal that expires would close it only if the word waited
as long. Refusing the word for a sealed disk would stop a cluster whose witness is really dead.

**Test.** `tests/cases/store/seal-outlives-a-vouch`, which is expected to fail.
