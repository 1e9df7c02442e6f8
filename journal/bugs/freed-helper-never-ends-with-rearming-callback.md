# A freed helper never ended

**Found by** a tester of the fixes to the liburcu layer.

**Symptom.** Joining its thread hung, if a callback queued itself again.

**Cause.** Since the fix for [chained callbacks](chained-callback-leaves-its-helper.md), they stayed on their helper, also after it was
freed.

**Fix.** From a freed helper they go to the core's or the default one.

**Test.** `tests/cases/api/freed-helper-never-ends-with-rearming-callback`.

**Cost.** None expected.
