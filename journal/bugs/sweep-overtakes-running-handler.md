# A structure was swept under its block's handler

**Found by** a tester of frees and the heap.

**Symptom.** A handler followed its block's pointer into a later table.

**Cause.** The sweep waited for queued single frees, but spared only the block itself once one was claimed.

**Fix.** After the queues, the sweep looks at the states of the structure's blocks, and frees nothing while one is claimed.

**Test.** `tests/cases/host/sweep-overtakes-running-handler`.

**Cost.** A sweep reads the states twice.
