# A host that left with a full disk could not join again

**Found by** a tester of the operator's tools.

**Symptom.** The host stayed `leaving`, and `host join` said `the host is still leaving`.

**Cause.** A leave ends only once the folder notes it, so that a reboot does not undo it. A join waited for that end.

**Fix.** A join ends a leave that lacks only its note.

**Test.** `tests/cases/operator/full-disk-keeps-host-leaving`.

**Cost.** None.
