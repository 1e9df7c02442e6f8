# A load that fitted a table of your own was refused while the old table's compiled form took the heap

**Found by** a tester of the core and its connectors.

**Symptom.** `TableBuilder` threw `OutOfRoom` however often the load was tried.

**Cause.** Only edits dropped the compiled form when the heap was full.

**Fix.** A builder that finds the heap full drops the form, waits up to 1 s for its free, and allocates again. If the builder is then destroyed unused, it compiles the table again. A replica's builder is unchanged.

**Test.** `ForestBesideALoad.*`, and the case of this name.

**Cost.** Lookups use the tuples for the rest of such a load, and one that fails takes a compilation longer.
