# `barrier()` aborted if `malloc` failed and anything was pending

**Found by** a tester of the host library.

**Symptom.** The process ended in the call that would have given it its closures' memory back.

**Cause.** A barrier listed queues, handles and ended structures in vectors. The search for a late reader, in any long wait, put a closure on the heap.

**Fix.** A queue that cannot be listed is awaited at once. Handles are taken 32 at a time. The other two allocate nothing.

**Test.** `tests/cases/host/barrier-aborts-when-malloc-fails`.

**Cost.** While `malloc` fails, or with closures pending on over 32 handles of one domain, a barrier may also wait for some work that came after it began.
