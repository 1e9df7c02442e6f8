# `mlockall(MCL_CURRENT)` filled the segment before Linux 6.15, or once its mapping was split

**Found by** a reader of the host library's code.

**Symptom.** A program called `madvise(MADV_RANDOM)` on part of an extent, and then `mlockall(MCL_CURRENT)`. A domain of 7 MiB then took 260 MiB.

**Cause.** [The guard page](locking-current-memory-fills-segment.md) stops the kernel only in a mapping's first part, and earlier kernels have none.

**Fix.** The library defines `mlockall`. While a segment with a heap is mapped, it locks everything on fault, and then fills every other mapping.

**Test.** `tests/cases/host/locking-fills-a-split-mapping` and `locking-fills-segment-before-linux-6-15`.

**Cost.** One more exported symbol. The bare system call, and a program that loads the library with `dlopen`, still have only the guard: that is the open case `bare-locking-fills-a-split-mapping`.
