# A lookup made a reference from an erased slot

**Symptom.** `StoppedInAPolicy.WritersLeaveTheAnswersOfAScan` failed 23 of 180 runs on crowded cores under UndefinedBehaviorSanitizer: "reference binding to misaligned address".

**Cause.** A forest may keep the entry of an erased rule. A burst prefetched each candidate's rule before it checked the slot, and did so through a `StoredRule&`.
An erased slot holds its eraser's number where a block has its offset. Nothing was read there and no answer was wrong, but the reference was undefined behaviour.
A lone lookup could do the same with a slot that was erased between its two loads.

**Fix.** A burst checks the slot first, and a lone lookup prefetches a plain address. `OneForest.LookupsPassEntriesWhoseSlotsAreErased` leaves such entries on purpose, and failed under the sanitizer before the fix.
