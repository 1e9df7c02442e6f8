# A try that finds the heap full takes a stalled host past its cap (open)

**Found by** the author of the [overdraft](change-waits-for-held-frees-near-the-room.md).

**Symptom.** Behind a stalled reader, with a heap full of scattered rules, a change of 28 MiB left up to 49 MiB retired under a cap of 32.

**Cause.** The try that failed had linked its blocks, so they are retired too, as are the rules that packing moves. The log counts neither.

**Fix.** None. A change would have to take all its blocks before it links any. Those bytes lie within `heap_bytes`, and go when the reader moves.

**Test.** The case `failed-try-passes-the-cap` is expected to fail.

**Cost.** None.
