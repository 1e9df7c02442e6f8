# A busy processor's timed wait blocked at the closed door

**Found by** a tester of the tree and the read side.

**Symptom.** `synchronize(10ms)` did not return.

**Cause.** The wait made the processor idle and then busy again, which waits at the door.

**Fix.** The processor leaves the tree for the wait, but stays busy, listed and admitted.

**Test.** `tests/cases/host/timed-wait-blocks-at-closed-door`.

**Cost.** A leave now sees such a processor as a reader.
