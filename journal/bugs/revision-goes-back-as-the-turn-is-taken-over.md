# The revision went back as one writer took the turn from another

**Found by** a tester of [the fix](revision-takes-the-restarted-writers-place.md) that caused it, before any release had the fault.

**Symptom.** While a third writer was stopped in a replacement, one call of `Table::revision()` gave one less than a lookup had just seen.

**Cause.** The look at a stopped writer's slot gave up at any change of the phase or of the pointer to the index, and took the replacement for
unpublished. Whoever takes over a turn changes both before it counts any lane, and `totals()` did not start again for that.

**Fix.** If anything has moved and the lane still stands, it looks again.

**Test.** `tests/cases/classifier/revision-goes-back-as-the-turn-is-taken-over`.

**On the way.** Looking again only for the phase left the case failing, since cancelling a rebuild changes the pointer's tag.
Comparing the whole phase at the end of `totals()` would miss a turn that is taken twice, and so comes back to its desk.

**Cost.** None.
