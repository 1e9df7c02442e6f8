# A live domain on overlayfs was taken for a copy

**Found by** a tester of the host library's fixes, before any release had the fault.

**Symptom.** After its only process had closed its descriptors, it was refused as torn.

**Cause.** There the lock that shows use goes with the descriptor, and the live housekeeper's place was then taken as the sign of
a restore.

**Fix.** That sign is gone.

**Test.** `tests/cases/host/open-domain-on-overlay-taken-for-a-copy`.

**Cost.** None expected.
