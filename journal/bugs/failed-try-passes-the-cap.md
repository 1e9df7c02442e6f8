# A try that finds the heap full takes a stalled host past its cap

**Found by** the author of the [overdraft](change-waits-for-held-frees-near-the-room.md).

**Symptom.** Behind a stalled reader, with a heap full of scattered rules, a change of 28 MiB left up to 49 MiB retired under a cap of 32.

**Cause.** The try that failed had linked its blocks, so they are retired too, as are the rules that packing moves. The log counts neither.

**Fix.** A member [takes its slack](../capacity.md) in the first try, so none fails. Rules are moved only while frees flow, in steps of 128 KiB.

**Test.** The case `failed-try-passes-the-cap`.

**Cost.** None.
