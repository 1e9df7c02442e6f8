# What the models are made of, and what they found

**Problem.** Every test runs on x86, where a compare-and-swap is a full fence. Dropping the fence after one changes
nothing here and frees live memory on Arm. And the windows in the interrupt code are a few instructions wide, which a
storm of real signals combined with a lost exit would take years to hit.

**Which memory model.**

| Option | Result |
|---|---|
| x86 store buffers | Cannot fail without fence [C], which follows a swap. Not built |
| A history and views for each word (release/acquire) | Would cover load reordering too. Judged too large for five threads. Not built |
| Store buffers in which a swap's write also waits, drained only when another thread looks | Chosen: fails without [A] or [C] |

The first version had 19 million states for `reporting` and did not finish `parking` in a minute. Merging each swap with
its fence, starting scans only when a grace period is pending, and dropping a third scanner brought them to 87 thousand
and 2.4 million.

**A liveness check that checked nothing.** `adoption` passed liveness at once, and so did two of its planted bugs. With
weak fairness on, Spin did not report a run that simply ends with the free undone. That model has no endless loop, so it
now runs without fairness, and both bugs are found. Only the planted bugs showed this.

**Bugs found in the tracker,** all in `Sections`, all after a lost interrupt exit:

1. By reading: a handler borrowed a seat that was being given back, and lost its exit. The processor then believed it
   had a seat for good, and later guards read unprotected.
2. The model refuted the first fix (test that the seat is still ours): the stale note became true again as soon as a
   later entry had swapped the seat, before its fence. It refuted the second too (clear the note first): another handler
   can write it back. The note now names the sitting.
3. A lost exit inside another handler left its depth in the note. A later handler at that depth gave the seat back under
   an open guard. This needs no weak memory, and reading the code had missed it. An entry now lowers a note that is not
   shallower than itself.
4. A plain load and store of the depth could overwrite a lost exit, leaving a seat that no repair would look for.
5. With four handlers and two lost exits, searched by bit-state hashing, a handler could give a seat back between an
   entry's look at it and the entry's note: once when borrowing, once when lowering. An entry now looks again after
   sitting, and lowers by compare-and-swap. The search that found these within 150 million states then ended at 506 million
   with no error. It is not exhaustive.

Writing the ordering argument found two missing fences that x86 hides: for a borrowed seat, and before a returning
processor passes the root's number to its leaf.
