# The FlowSpec example discards traffic that a route has accepted all along (open)

**Found by** a tester of the fixes.

**Symptom.** While loads have no room, an accepting route inside a discarding one is replaced by a wider one. Its traffic is discarded until a load is taken.

**Cause.** `keep_only` deletes the old accepting rule, cannot add the new one, and renews the discarding rule.

**Fix.** None yet. It should keep a discarding rule only if every accepting rule that precedes and overlaps it is in the table.

**Test.** `tests/cases/classifier/flowspec-discards-what-both-routes-accept`, marked as open.

**Cost.** None.
