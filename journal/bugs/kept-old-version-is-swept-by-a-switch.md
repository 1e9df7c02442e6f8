# A switch freed the versions that `keep_old` had given to the caller

**Found by** a tester of the classifier. 0.4.0 has it too.

**Symptom.** A writer replaced 100 rules with `keep_old`, and another process then loaded the table twice. The writer's `free_now` of its 100 blocks was accepted,
but they held live rules by then. After further insertions none of the loaded rules answered.

**Cause.** A rule is a block of its table's structure. A kept version stayed one, so the sweep after a switch freed it.

**Fix.** The writer sets the block apart in its word of the side table, in the section that unlinked it, and so before any sweep. The sweep leaves such blocks
and [gives up their span](killed-keep-old-writer-pins-spans.md), so a caller that never frees them holds no structure's record. A writer that is killed before the mark has told nobody of the block,
and the sweep frees it.

**Test.** `tests/cases/classifier/kept-old-version-is-swept-by-a-switch`.

**On the way.** A publisher made its draft live with a plain store, which after a pause would wipe a rival's mark. In a structure it now uses a compare-and-swap.

**Cost.** One more compare-and-swap for each block that a swap publishes in a structure, and one for each kept version. Neither was measured.
A kept version whose owner dies now leaks, as any other block that was kept does, where a switch used to take it back.
