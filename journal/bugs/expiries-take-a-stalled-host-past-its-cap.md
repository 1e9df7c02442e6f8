# Expiries took a stalled host past its cap

**Found by** the author of the fix for [deletions](deletions-take-a-stalled-host-past-its-cap.md).

**Symptom.** Behind a stalled reader, large rules that expired retired more than the cap.

**Cause.** An expiry counted 64 bytes for each rule, whatever its block. A replacement that shrank a rule likewise counted only its new block.

**Fix.** Both count the old block. An expiry's record ends at 256 KiB of blocks, and the root gathers no more than an eighth of the cap in one run, since a run of any size is logged while nothing else is held.

**Test.** The case `expiries-take-a-stalled-host-past-its-cap`, `Price.ExpiriesCountForTheirBlocksAndEachIsSmall` and `Price.AReplacementThatShrinksARuleCountsForItsOldBlock`.

**Cost.** While frees are held, expiries of large rules reach the cap sooner. A crowd of rules over 256 bytes expires at about 100 MB of blocks a second at most.
