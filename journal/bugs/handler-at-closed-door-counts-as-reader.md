# A handler that waited at the door counted as a reader

**Found by** a tester of the tree and the read side.

**Symptom.** `readers()` never drained, and grace periods stopped.

**Cause.** The handler slept while the context beneath it was half way into or out of the tree.

**Fix.** Such a handler takes the processor out of the tree, waits, and puts it back before it returns. It marks the state as
borrowed only once it is admitted, so a nested handler that finds the mark goes on.

**Test.** `tests/cases/host/handler-at-closed-door-counts-as-reader` and `models/door.pml`.

**Cost.** None expected.
