# A load that fits a table of your own can be refused while the old table's compiled form takes the heap (open)

**Found by** a tester of the core and its connectors.

**Symptom.** A load that fits a table of your own can be refused while the old table's compiled form takes the heap.

**Cause.** Only edits drop the compiled form when the heap is full, and `TableBuilder` does not.

**Fix.** None has been made.

**Test.** The case of this name, which is expected to fail.

**Cost.** None.
