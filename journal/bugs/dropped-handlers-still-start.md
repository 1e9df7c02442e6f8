# Dropped handlers were still started

**Found by** A tester of membership.

**Symptom** About 1,720 of 2,000 handlers ran after `handlers drop` had returned.

**Cause** Handlers that were queued for a thread were never checked again, and the command did not wait for their owner.

**Fix** A host takes them from its queues when it receives the batch that marks them. The drop returns only once a grace
period has passed after that.

**Test** `tests/cases/members/dropped-handlers-still-start`.

**Cost** A drop takes one grace period more, and fails while a host holds that up.
