# A ticket can repeat if every disk and the clock go back together (open)

**Found by** A reader of the code, as the rest of
[ticket-used-again-behind-the-clock.md](ticket-used-again-behind-the-clock.md).

**Symptom** Every member's folder is put back from a copy, and the coordinators' clock too. If the first handler then
comes at a reading of the clock that the lost log's positions had covered, it gets a lost handler's ticket, with `maybe_ran`
false. A million lost records cover 0.25 s.

**Cause** The root keeps tickets apart by the wall clock, and by what any replica or cache shows of a lost log.

**Fix** No certain one is possible. The cluster has the same disks and the same clock as it had the first time, so
whatever ticket it could choose then, it can choose now. Only chance can keep the two apart, and 64 bits have too little room for it:

| Way | Why not |
|---|---|
| A random skip at every start | Two logs then overlap by chance even under a right clock, where today they cannot. A range of 2^48 also uses up the positions in 4,000 starts |
| A random skip of less than a restore takes | That keeps the certainty, but adds no more chance than the moment of the first handler does already |
| Random high bits, above the clock | Tickets must rise, and the clock leaves five bits |

A wider ticket, with the root's random history in it, would make a repeat as good as impossible. It would change
the type that every handler takes and every destination stores, and tickets would no longer equal receipts' positions.

**Test** `tests/cases/members/ticket-repeats-when-clock-and-all-disks-go-back`, which is expected to fail. It holds the
clock still, so as to meet the same reading every time.

**Cost** None.
