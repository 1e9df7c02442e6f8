# A healthy cluster answered `unknown`

**Found by** a tester of the clients. 0.4.0 has it too.

**Symptom.** With no fault, 24 streams of `rules apply` in which every second change was rejected got `unknown` for up to 3% of their changes.

**Cause.** Verdicts are kept in a ring of 65,535 spans, and each turn between acceptance and rejection takes one. Receipts are made later, on the event
loop, and only for whole batches. So the applier could overwrite verdicts that were still owed.

**Fix.** A span that leaves the ring stays in the agent's memory until the requests through its last position have their answers. A replay of the cache
owes none, and keeps none. The ring's format is unchanged, so a resend after a restart can still find its verdict forgotten.

**Test.** `tests/cases/members/healthy-cluster-answers-unknown` and `Verdicts.AreKeptUntilTheyAreAnsweredHoweverManyThereAre`.

**Cost.** 24 bytes for each such span while it is owed, and one lock in each turn of the loop.
