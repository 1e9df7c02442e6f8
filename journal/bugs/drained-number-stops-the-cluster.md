# A number that had lost its rules stopped the cluster

**Symptom.** 500,000 rules shared a number and were deleted. Each later search by that number took 10 ms, so a change of 4,000 edits held up every other for 47 s.

**Cause.** The tree of a shared number kept its forks until the index was rebuilt. Wasted searches paid for a rebuild, but only between changes, and only if those were accepted.

**Fix.** An erasure prunes each fork on its way whose two children are empty. Three things make that safe:

- Entries of other groups may have a child's tag, about 1 time in 40. Left alone, they would keep much of the tree, so their keys are checked.
- A fork's children now follow from the fork's own bits. Two groups that share a fork by chance share its children too.
- A pruner may be paused and lose its turn. It holds a lock for which nobody waits, names the fork in the index's header, and then checks its turn.
  A later writer that adds below the named fork makes a second one.

Wasted searches still count as wear, for trees that were drained while a paused writer had the lock.

**Rejected.** A count of the rules below each fork has no room but in bytes, which stick at 255 and would leave a thirtieth of the cost.

**Test.** `tests/cases/classifier/drained-number-stops-the-cluster`, `Numbering.ErasuresTakeBackTheForksOfASharedNumber` and `NumberIndex.ALatePruningHidesNoRule`.
