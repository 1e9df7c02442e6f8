# A replaced coordinator's old machine locked out the listed one

**Found by** a tester of the fixes.

**Symptom.** The old machine came back and was restarted while the new one was down. The others then refused the new one as a rival.

**Cause.** Since the fix of `hosts-lose-coordinators-replaced-in-turn`, a coordinator is also dialled where it was last heard of. Whoever answered a dial was taken for the machine at the listed address.

**Fix.** An answer at such an address counts as elsewhere, so the listed machine evicts it.

**Test.** tests/cases/members/old-machine-locks-out-its-replacement.

**Cost.** None.
