# Two first `init`s at once left certificates of another id

**Found by** a tester of the operator's tools, as a lead.

**Symptom.** Both succeeded. The cluster file was one's, and the authority the other's, so `down --erase` would leave it behind.

**Cause.** Nothing was locked between finding no cluster file and writing one.

**Fix.** A first `init` locks the folder, as a first `up` does, and looks again. The later one is refused.

**Test.** `tests/cases/operator/two-first-inits-mix-their-ids`.

**Cost.** None.
