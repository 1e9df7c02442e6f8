# `GRACETREE_HOUSEKEEPING_CORES=010` named core 8

**Found by** a reader of the code.

**Symptom.** The library's threads ran on another core than was asked for.

**Cause.** hwloc reads a leading zero as octal.

**Fix.** Such zeros are dropped first.

**Test.** `UrcuEnvironment.ACoresNumberWithALeadingZeroIsDecimal`.

**Cost.** None.
