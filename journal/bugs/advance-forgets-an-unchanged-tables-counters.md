# A host that caught up under its readers rejected changes that all others made

**Symptom.** `operators-behind` failed with seed 758170. After moving its readers to a checkpoint, one host did not make an expiry that every other made.
It then judged later changes differently, and kept other rules and other revisions until its next checkpoint.

**Cause.** An advance does not build a table that already has the checkpoint's revision: one that nobody changed meanwhile, or that an attempt which was
killed had switched. It skipped the image's rules without decoding them. But only decoding counts the rules with counters and deadlines, and the
table was then given those counts, which were 0. Removing a counter took the count below 0, and the change was rejected for too many counters.

**Fix.** The skipped rules are decoded, a piece at a time. Keeping the table's own counts would not do, since an agent can be killed between the switch and storing them.

**Test.** `Room.ForCountersIsKeptByATableThatAnAdvanceLeavesAsItIs`. The audit seldom meets this: it changes every table all the time, and each load counts anew.
