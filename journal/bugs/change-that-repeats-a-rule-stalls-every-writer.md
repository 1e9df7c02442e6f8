# Changes that edited one rule many times stalled every writer

**Found by** a tester of the clients. 0.4.0 has it too.

**Symptom.** With no fault, 64 changes of 4,096 edits of one rule kept every replica busy for half a minute, and writers got `unknown`.

**Cause.** Each edit linked a version, and passed all those that the change had linked before. Flow control counts a change as linear.

**Fix.** If a change edits its own versions more than 64 times, the judge gives the writer at most one edit for each key. The verdict, the table and the steps that
listings and observers are told of stay the same.

**Test.** The case `classifier/change-that-repeats-a-rule-stalls-every-writer`, and `Replica.AChangeThatKeepsEditingTheSameRulesHasTheEffectOfAllItsEdits`.

**Cost.** The versions in between, which no lookup could see, are never allocated, so `on_free` is not called for them. `Writer::apply` on a table of your own is still
quadratic in such repeats.
