# A heap under 32 MiB refused a load that had room

**Found by** a tester.

**Symptom.** At 16 MiB, a load over a table that insertions had grown was refused with "the heap is full".

**Cause.** A load needs room for both tables less 8 MiB, which are taken to fit in the quarter of the heap that is set aside. Under 32 MiB they do not.

**Fix.** Such a heap may always take 8 MiB of its [overdraft](change-waits-for-held-frees-near-the-room.md).

**Test.** The case `least-heap-refuses-a-load-that-has-room`.

**Cost.** Up to 8 MiB more memory for a member with such a heap.
