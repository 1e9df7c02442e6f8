# The audit guesses whether a rollback restored a rule that was expiring

**Open.** `operators-fleet` failed once on commit 9d3717e2, with seed 377896. The other 33 runs of that check held.

**Symptom.** One remote listing of 135,294 checks matched no revision. It lacked one rule, whose deadline fell while a rollback's command ran, 106 ms before its switch.

**Likely cause.** A rollback leaves out the rules that have expired when it is logged, and the record does not show that moment. `_came_back` in the judge's
`history.py` infers the answer from a later expiry. Here a load came first, so it guessed that the rule was restored. With that one guess reversed, the whole record holds.
The time at which the rollback was logged was not confirmed, so a fault of the product is not ruled out.

**Next.** Let the judge keep both answers open until a listing or an expiry settles which it was.
