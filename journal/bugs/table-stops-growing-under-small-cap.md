# A table stopped growing under a small cap

**Found by** a tester of the rule table.

**Symptom.** With `retired_limit` at 500,000, every insertion after the 55,354th gave `over_limit`, with nothing retired.

**Cause.** An old index of up to 1 MiB was an ordinary block, and one larger than the cap could never be retired.

**Fix.** An index or a compiled form of over half the cap is an extent, which counts for a quarter of it. An edit of a rule that is
itself larger than the cap is refused, where it used to take effect and then hold up every later change.

**Test.** `tests/cases/classifier/table-stops-growing-under-small-cap`, and `SmallCap.ARuleThatCouldNeverBeRetiredIsKeptAndHoldsUpNoOtherChange`.

**On the way.** Charging any block at most the cap would have loosened the cap for every program.

**Cost.** Under a cap of less than 2 MiB, such an index takes 2 MiB.
