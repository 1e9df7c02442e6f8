# A flood was forgotten while its host's replica was stuck

**Found by** A test: `Overload.AFloodIsRefusedWhileItsHostCannotAnswerAndIsServedAgainAfter`, in a starved process. Random pauses of 0.3 to 2 s made it fail 3 runs of 16.

**Symptom** A host that could give no verdict went on accepting a flood's records.

**Cause** Two things ended a flood though its answers were overdue: a pause of 1 s, and the host's taking its whole backlog. A stuck replica
sets no pace, so the second could follow from the very fault.

**Fix** A pause ends no flood whose answers are late. While the replica too is 0.5 s late, a client is not served if it was refused in the second
before its oldest unanswered record, or since.

**Test** `PlayedFlood.*`, one for each cause.

**On the way** The first test was also wrong. It took 3 s to be enough for the replica to stop, and for all earlier records to be committed. Its replica now
stops at a record that a refusal has overtaken. Each record that is offered from 1 s later must get `kBusy`, and none may reach the replica.
It failed in none of over 100 runs under those pauses.

Late answers alone do not hold back a client whose backlog was taken. A distant client's answers are always late, so one refusal would bring the next for ever.

**Cost** Such a client is refused until the replica goes on, even if it has slowed down.
