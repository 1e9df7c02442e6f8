# A paused opener overflowed the others' stacks

**Found by** a tester of segments.

**Symptom.** SIGSEGV in `Domain::open`.

**Cause.** The wait for an upgrade or an adoption was a recursion with no limit.

**Fix.** It is a loop, which after 20 s throws an `Error` that says what it waits for.

**Test.** `tests/cases/host/paused-opener-overflows-others-stacks`.

**Cost.** An opener may have to try again while a very large copy is adopted.
