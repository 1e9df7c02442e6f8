# `rules apply --wait` said `ok` for a change that was not in force

**Found by** a tester of the operator's tools.

**Symptom.** Standard output said `ok 2` while a reader held the old rule.

**Cause.** The verdicts were written before the wait, and printed whatever came of it.

**Fix.** After a wait that times out, a change past the position in force gets the verdict `accepted REVISION`.

**Test.** `tests/cases/classifier/apply-wait-says-ok-while-held`.

**Cost.** None expected.
