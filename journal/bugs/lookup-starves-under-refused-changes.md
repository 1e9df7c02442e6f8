# Lookups starve under changes that are refused (open)

**Found by** a tester of the core. 0.4.0 has it too.

**Symptom.** In a table of your own, a change is refused at its second edit 10,000 times a second. A slow burst that meets the first edit's rule takes seconds.

**Cause.** Undoing the change revives that version, which then looks to earlier readers as if it had been put in place. So even a `LongView` starts again.

**Fix.** None has been tried. A writer that is asked for staging could check all of a change's edits before it marks any.

**Test.** The case `classifier/lookup-starves-under-refused-changes` is expected to fail.
