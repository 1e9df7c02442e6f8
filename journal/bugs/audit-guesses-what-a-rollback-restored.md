# The audit guessed whether a rollback restored a rule that was expiring

**Symptom.** `operators-fleet` failed once on commit 9d3717e2, with seed 377896. One remote listing of 135,294 checks matched no revision. It lacked one rule,
whose deadline fell while a rollback's command ran, 106 ms before its switch. With the judge's guess about that rule reversed, the whole record held.

**What the product does.** The root stamps a rollback's `Stage` with its batch's time (`root.cpp`), and a `Stage` is never logged again. Every replica builds from that
time, whenever it builds, and leaves out the rules whose deadlines are not after it (`ImageNotes::take`). The rest expire by records after the switch.
So a rule whose deadline falls between the command's start and the switch may be restored or not, alike on every host. The listing was one of the two right answers.
The failed run's record is gone and never had the time of the `Stage`, so that time itself stays unconfirmed.

**Cause.** The judge inferred the answer from the next edit or expiry of that number. If a load came first, it assumed that the rule was restored.

**Fix.** The judge lists what a rollback may have left out, for each moment of its command, and takes the outcome that the edits, expiries, lists, refusals and
bursts do not contradict. All checks then run on that one timeline. This is stricter in one way: the rules of a rollback must agree on one moment.

A second reader found it looser in another. The old judge failed a run in which an expiry passed over a restored rule that was overdue, and the new one
took that rule to stay until the next load. One such expiry proves nothing, since it may have been on its way, or the rule's own may have been lost.
`expiry` now fails if a second of its table's expiries passes over an overdue rule, from a load too.

A run by hand, in which every rollback followed two fresh loads, had 12 of 30 rollbacks with several possible outcomes. Four restored more than the least, and the whole record held.

**Tests.** `Expiry.ARollbackGoesByTheTimeOfItsStageAndExpiresTheRestAfterItsSwitch` shows the product's side. `Audit.Rollback` gives the judge each right answer,
which the old one failed on, and planted faults: a rule revived, a rule lost, one never expired, two moments in one rollback, and hosts that disagree.
