# A restored table of your own did not open if its heap was full

**Found by** a reader of the code.

**Symptom.** A table had filled its heap, and its segment was copied and put back again and again. After the 26th time, opening the table failed: "region 'classifier.locks...' does not fit".

**Cause.** A copy must not inherit the holders of the table's locks, so each copy made a new region for them. A region takes 64 KiB, and one in 32 needs the heap's top span to be empty.

**Fix.** The opener that makes a copy its own is alone with it. It clears the earlier region, and binds the new name to it. The name stays as it was, so a program of 0.6.0 finds the same locks.

**Test.** The case `restored-copy-needs-more-heap`, and `Identity.ACopyHasClearedLocksInThePlaceOfTheOriginals`.

**Cost.** None. A copy that is upgraded as it is opened, or that 0.6.0 opens first, still takes a new region.
