# A table with no rules may have no room for a small load (open)

**Found by** a tester of the classifier and its clients.

**Symptom.** Once other tables have grown to the room, a load of one rule into an empty table is refused.

**Cause.** An empty table counts three spans, and a load needs four.

**Fix.** None has been made. Counting four would change the verdicts of stored records, so it needs a bit in the record.

**Test.** The case of this name, which is expected to fail.

**Cost.** None.
