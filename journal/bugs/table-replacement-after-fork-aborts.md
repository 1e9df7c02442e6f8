# After `fork()`, a replacement through an inherited `Writer` aborted

**Found by** a tester of own tables. 0.4.0 has it too.

**Symptom.** The child ended with "a processor was used after fork()", where other edits gave `invalid`.

**Cause.** Only the way through the turn checked for an inherited domain. A replacement in a lane does not take it.

**Fix.** `apply`, `prepare` and `commit` check first.

**Test.** `tests/cases/classifier/table-replacement-after-fork-aborts`.

**Cost.** Two more checks for a replacement.
