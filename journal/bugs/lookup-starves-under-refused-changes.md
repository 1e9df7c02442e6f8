# Lookups starve under changes that are refused

**Found by** a tester of the core. 0.4.0 has it too.

**Symptom.** In a table of your own, a change is refused at its second edit 10,000 times a second. A slow burst that meets the first edit's rule takes seconds.

**Cause.** Undoing the change revives that version, which then looks to earlier readers as if it had been put in place. So even a `LongView` starts again.

**Fix.** While lookups ask for staging, a change marks no version until all its edits have passed. The slowest burst of the case now takes 13 ms.

**Test.** The case `classifier/lookup-starves-under-refused-changes`.
