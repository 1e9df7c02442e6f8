# `rules apply` printed "refused refused:"

**Found by** a tester of the operator's tools.

**Symptom.** A change that the cluster refused had the word twice in its verdict.

**Cause.** The cluster's causes begin with that word.

**Fix.** The verdict leaves out the second.

**Test.** `tests/cases/operator/apply-says-refused-twice`.

**Cost.** None.
