# A refused gated swap left ungated frees behind another's gate

**Found by** a tester of frees and the heap.

**Symptom.** A free waited for another processor's gate.

**Cause.** The writer had taken a queue with closed entries for its gated free, and kept it though the swap failed.

**Fix.** A gated call gives up a queue that it took and added nothing to.

**Test.** `tests/cases/host/lost-gated-swap-holds-ungated-frees`.

**Cost.** None expected.
