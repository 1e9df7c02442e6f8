# `if_revision` overwrote a replacement that it had not seen

**Found by** a tester of the rule table.

**Symptom.** About one conditional change in 4,000 passed over a single replacement whose writer had lost its core.

**Cause.** A replacement in a lane was counted after its swap, and a turn could pass the lane in between.

**Fix.** The lane announces its new version and its next byte count, and one compare-and-swap counts the replacement. Whoever replaces that
version or passes the lane makes that swap first (`lanes.hpp`). Totals are thereby exact after a kill too.

**Test.** `tests/cases/classifier/if-revision-overwrites-preempted-replacement`, and the two `Lanes` tests.

**On the way.** Letting one writer claim the old version was simpler, but a paused claimant would have sent every rival on that rule to the
turn.

**Cost.** Two more stores in a lane, and a load of the lane that made the old version. The new words lie in padding, so the format is
unchanged.
