# Behind a stall, a scattered heap refused a load of one rule

**Found by** a tester of the [overdraft](change-waits-for-held-frees-near-the-room.md). 0.6.0 has it too.

**Symptom.** With 36 of 90 MiB of the room used and a reader stalled, a small load or a rollback was refused with "the heap is full".

**Cause.** Packing frees nothing while frees are held, and only a load that was already logged could use the overdraft.

**Fix.** A build may use it whenever the figures say that its table fits in the smallest member's heap.

**Test.** The case `scattered-heap-refuses-a-small-load-in-a-stall`.

**Cost.** Such a load takes memory beyond `heap_bytes` until the scattered rules are next packed.
