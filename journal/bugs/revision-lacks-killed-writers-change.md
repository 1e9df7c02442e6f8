# The revision lacked a killed writer's replacement

**Found by** a reader of the manual, which contradicted the header.

**Symptom.** Lookups saw the new version, and `Table::revision()` did not count it until some writer took a turn.

**Cause.** A replacement in a lane is counted one step after its swap, and only writers took that step for another.

**Fix.** `Table::totals()` counts it too, for a lane that stands still between the two for a few microseconds.

**Test.** `Lanes.TheTotalsCountAReplacementWhoseWriterHasNot`.

**On the way.** The first fix made a processor, for a section; see [what that broke](revision-takes-the-restarted-writers-place.md).

**Cost.** In a table of your own, `totals()` takes some microseconds longer while a writer is stopped in a lane. A cluster's table has no lanes.
