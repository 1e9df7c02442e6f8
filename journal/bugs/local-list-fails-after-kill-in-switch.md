# `rules list --local` failed for good after a kill in a switch

**Found by** a tester of the rule table.

**Symptom.** It said that the table changed too fast, with no agent running.

**Cause.** A switch that had begun and not ended made every listing start again.

**Fix.** Such a listing is accepted if the index and the totals are the same before and after it.

**Test.** `tests/cases/classifier/local-list-fails-after-kill-in-switch`, and `Listing.IsMadeOfATableWhoseAgentDiedInASwitch`.

**Cost.** None expected.
