# The root grew behind a slow store, and kept the memory

**Found by** The audit.

**Symptom** With etcd stopped for 80 ms in every 140, for 6 s, during the audit's `cluster-torrent`, the root grew by 21
and 53 MB in two runs. The bound is 18 MB.

**Cause** Batches grow while commits are slow. Once a large block has been freed, glibc serves blocks of that size from
its arenas, and each thread's arena keeps the room.

**Fix** A coordinator with etcd fixes the allocator's threshold for mapping a block at its default of 128 KiB. With that
threshold the root had 86 MiB before the same fault and 86 MiB after it, in one run. The slow creep over 30 minutes was
free room in the same arenas; that run has not been repeated.

**Test** `Archives.ACoordinatorsAllocatorGivesALargeBatchsMemoryBack`.

**On the way** An earlier decision was that a library sets no option of the allocator. But a coordinator's process has
no readers and no other work, and programs' own agents need the bound too. The size of etcd's file still steps up under
that fault, until it is shrunk.

**Cost** Each block of 128 KiB or more costs a coordinator page faults. The agents' CPU time in that run was no higher
for the root, and about a tenth higher for the standbys.
