# A host whose replica failed could not leave at the cap

**Found by** A tester of the cluster's clients.

**Symptom** `host leave` timed out, and every change was refused.

**Cause** The leave waited for records that the root held at the cap, and only the leave could make room.

**Fix** A leave no longer waits for records that the root has said three times that it holds. Their clients get
`kUnknown`, as at any leave.

**Test** `tests/cases/members/failing-host-cannot-leave-at-cap`.

**Cost** None expected.
