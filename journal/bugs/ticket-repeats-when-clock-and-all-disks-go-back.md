# A ticket could repeat if every disk and the clock went back together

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

So a `HandlerTicket` is now the position and the hash of the record's batch. That hash covers each root's random history, and the
record too, so it differs even if the root's memory was put back with the disks. The ledger keeps it with each pending handler: it
remembers only 256 histories, and a handler can wait for longer. A record from before the upgrade has no hash, and its ticket prints as
its position, so a destination that saw it then still knows it. The conversion to a `Position` was [removed later](position-handler-ticket-repeats.md).

**Test** `tests/cases/members/ticket-repeats-when-clock-and-all-disks-go-back`. It holds the clock still, so as to meet the same
reading every time.

**Cost** About ten bytes of ledger for each pending handler.
