# Memory that the room does not count could stop a host for good

**Symptom.** A host with a full heap could not apply an accepted change, however often it tried.

**Cause.** There were three:

- Compiled forms gave way to rules, but not to a counter or a new table.
- One counter kept its whole page, though the room counts a page only for each 1,024.
- A change took a column for every counter on the way, also for those that its later edits removed.

**Fix.** After any of these shortages, the host drops its compiled forms and moves its counters into the fewest pages. A change adds only the counters that it leaves.

**Test.** `CountingInAFullHeap.*` and `Counting.TakesNoMemoryForACounterThatItsOwnChangeRemoves`.
