# An observer sees a version freed twice if its copier is killed (open)

**Found by** a test: `CheckLevels.CountEveryFreeThroughAStreamOfKillsAndPauses` once counted a repeated free, under AddressSanitizer. Reading gave this cause, and the case
shows it every time, on 0.4.0 too. That the test's one failure had this cause is an inference.

**Symptom.** In a table of your own, `on_free` sees two blocks of one version for which `holds_rule()` is true, the first while lookups still return that version.
Each block is freed once, after its grace period.

**Cause.** A writer gets past a paused one by swapping a copy into the version's slot, and then marks the old block as a mere copy. It can be killed between the two.

**Fix.** None yet. Marking first would hide a real free if the paused writer's swap wins and the copier dies before it takes the mark back. The next turn cannot mark
the block, which may be freed by then. What was retired as a copy must travel with the retirement, which is atomic with the swap, but `holds_rule()` sees only the block.
A kind of free whose handler sets the mark would do that, at the price that some live process must have registered it.

**Test.** `tests/cases/classifier/killed-copier-shows-a-version-freed-twice`, which is expected to fail. The test above is unchanged, and can fail again for this.
