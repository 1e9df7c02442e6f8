# A restored table of your own may not open if its heap is full (open)

**Found by** a reader of the code.

**Symptom.** A table had filled its heap, and its segment was copied and put back again and again. After the 26th time, opening the table failed: "region 'classifier.locks...' does not fit".

**Cause.** A copy must not inherit the holders of the table's locks, so each copy makes a new region for them. A region takes 64 KiB, and one in 32 needs the heap's top span to be empty.

**Fix.** None. Copies could take turns in one region, but every release that shares the domain finds the locks by the region's name. A cluster member's region goes into its overdraft.

**Test.** The case `restored-copy-needs-more-heap` is expected to fail.

**Cost.** None.
