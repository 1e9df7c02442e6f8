# A reserve in an upgraded domain took half as much again

**Found by** reading `Heap::reserve`, and shown on domains that 0.5.0 had made.

**Symptom** With 512 processors and a heap of 8 GiB, `reserve(64 MiB)` took 96 MiB in place of 66, and so did every load. One shape in 16 was affected. No data was lost.

**Cause** A first slice of the side table that ends a huge page commits that whole page, which holds other first slices. But an upgraded segment keeps
each span's 1 MiB of states together. If its table begins 64 KiB before a multiple of that, every other span's first slice ends a huge page.

**Fix** Only a table whose first slices lie side by side gets whole huge pages.

**Test** `UpgradedSegment.AReserveTakesOnlyTheFirstSlicesOfItsSideTable`.
