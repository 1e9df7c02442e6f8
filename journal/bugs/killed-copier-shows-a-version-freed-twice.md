# An observer saw a version freed twice if its copier was killed

**Found by** a test: `CheckLevels.CountEveryFreeThroughAStreamOfKillsAndPauses` once counted a repeated free, under AddressSanitizer. Reading gave this cause, and the case
showed it every time, on 0.4.0 too. That the test's one failure had this cause is an inference.

**Symptom.** In a table of your own, `on_free` saw two blocks of one version for which `holds_rule()` was true, the first while lookups still returned that version.
Each block was freed once, after its grace period.

**Cause.** A writer gets past a paused one by swapping a copy into the version's slot, and then marked the old block as a mere copy. It could be killed between the two.
Packing a replica's rules moves them in the same way.

**Fix.** The retirement says so, since it alone is atomic with the swap. With `Change::moved`, whoever claims the free zeroes the block before a handler or an
observer sees it, and a block with number 0 holds no rule. If the paused writer's swap wins, its own retirement is an ordinary one.

**Test.** `tests/cases/classifier/killed-copier-shows-a-version-freed-twice`. `ObservedChanges.AChangePassesAPausedReplacementAndMakesItsSwapFail` now
counts what an observer sees, where it read the mark. The test that found it then passed 36 times at each level, as did 46 runs with 130 kills and 100 pauses each,
at 60,000 replacements a second, all in a release build. Reading found no other way for it to count a repeat.

**On the way.** Marking first would hide a real free if the paused writer's swap wins and the copier dies before it takes the mark back. The next turn cannot mark
the block, which may be freed by then. A kind of free whose handler sets the mark would wait for a live process that has registered it.

**Cost.** One field in `Change`, and one more value of a queue entry's size, which no earlier release wrote. Blocks that 0.4.0 marked keep their mark.
