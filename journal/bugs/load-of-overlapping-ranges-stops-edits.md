# A load of overlapping port ranges stopped edits

**Found by** a tester of the clients, in a random history. 0.4.0 has it too.

**Symptom.** 30,000 rules had the same two prefixes and overlapping ranges of ports, and 20,000 were edited a second. A load of them, with no fault, held up
edits and frees for up to 25 s.

**Cause.** Each match that is edited during a load is looked up again in both tables. Such rules share one chain of buckets, so each edit read all of them
twice, at last on the applier's thread.

**Fix.** The edited matches are sorted and looked up 2,048 at a time, and each chain is walked once for all of them.

**Test.** `tests/cases/classifier/load-of-overlapping-ranges-stops-edits`.

**Cost.** The staging thread's read sections cover 2,048 edited matches, not 32. While a load is staged, a batch that edits such a chain still reads it once
in each table.
