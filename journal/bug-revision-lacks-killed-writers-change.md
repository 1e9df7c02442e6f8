# The revision lacked a killed writer's replacement

**Found by** a reader of the manual, which contradicted the header.

**Symptom.** Lookups saw the new version, and `Table::revision()` did not count it until some writer took a turn.

**Cause.** A replacement in a lane is counted one step after its swap, and only writers took that step for another.

**Fix.** So does `Table::totals()`, for a lane that stands still between the two for a few microseconds. It needs a section for that, and makes a
processor.

**Test.** `Lanes.TheTotalsCountAReplacementWhoseWriterHasNot`.

**On the way.** Reading the slot with no section could follow a root that had just been freed.

**Cost.** In a table of your own, `totals()` takes some microseconds longer while a writer is stopped in a lane. A cluster's table has no lanes.
