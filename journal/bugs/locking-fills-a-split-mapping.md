# `mlockall(MCL_CURRENT)` fills the segment once the program has split its mapping (open)

**Found by** a reader of the host library's code.

**Symptom.** A program calls `madvise(MADV_RANDOM)` on part of an extent, and then `mlockall(MCL_CURRENT)`. A domain of 7 MiB then takes 260 MiB, all
of its heap.

**Cause.** Advice that changes a mapping's flags splits the mapping. The guard page stops the kernel only in the first part.

**Fix.** None. Add `MCL_ONFAULT`, or lock before giving advice.

**Test.** `tests/cases/host/locking-fills-a-split-mapping`, marked as open.

**On the way.** The library does not learn of the split, so a guard would have to follow every place where one could be made. Those are heap pages that
another process may come to use, and this one would fault on reading them.
