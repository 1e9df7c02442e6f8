# A table with no rules may have no room for a small load

**Found by** a tester of the classifier and its clients.

**Symptom.** Once other tables have grown to the room, a load of one rule into an empty table is refused.

**Cause.** An empty table counts three spans, and a load needs four.

**Fix.** From feature level 0.8, [a table counts for its size](../capacity.md), and may always grow to 32 KiB.

**Test.** The case of this name, and `Capacity.ATableMayAlwaysHaveAFewRules`.

**Cost.** None.
