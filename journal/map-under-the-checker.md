# The map under the external checker

**The problem.** The checker follows versions: each is published, replaced and freed once. The map has no block for a version. It copies a leaf of about 14 entries for each change, so one version lives in many blocks.

| Option | Result |
|---|---|
| Keep a reference to a block of its own in each value, and retire that after the update | Not built. A kill between the update and the retirement leaks the block, so the test would measure its own design and not the map's |
| Count a version as freed with the leaf from which it was replaced (chosen) | The writer notes the place before its swap, and `on_free` reports a version that it finds at its noted place. Earlier copies are covered too, since every freed block is overwritten |

One run of `flow-table-passes-the-external-checker`, on crowded cores, had 300 kills among five processes, 27 million reads and 7.4 million replacements, with no violation, wrong answer, lost free or repeated free.
The same case plants readers that leave their section early, and requires the checker to see them.
