# A listing held the rules of the next revision

**Found by** a tester of the rule table.

**Symptom.** About one listing in 16,000 gave revision R with the rules of R + 1.

**Cause.** The revision was read before the last round. It also rose a few instructions after lookups saw a change.

**Fix.** `Table::totals()` reads the journal, so a change counts from the step at which it takes effect. A round is exact if the revision is
the same before and after it.

**Test.** `tests/cases/classifier/listing-labelled-with-older-revision`, and `Listing.IsOfOneRevisionWhileChangesGoOn`, which now asks for
equality.

**Cost.** One more load in `totals()`.
