# The table outgrew the heap of a coordinator that was down

**Found by** a tester of the operator's tools.

**Symptom.** The other members' heaps were raised while one coordinator was away. The room rose, and that coordinator could not apply the log when it returned.

**Cause.** A coordinator logged its heap only once it saw a larger one.

**Fix.** Every coordinator logs its heap.

**Test.** `tests/cases/members/room-ignores-an-absent-coordinators-heap`.

**Cost.** None.
