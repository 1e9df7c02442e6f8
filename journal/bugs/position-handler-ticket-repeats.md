# A handler that kept only a ticket's position could see it twice

**Found by** a reader of the code.

**Symptom.** Every disk and the clock are put back, and the first handler comes at a reading of the clock that the lost log had covered. Its position
is a lost handler's. The whole `HandlerTicket` differs.

**Cause.** A ticket converted to a `Position`, so a handler could keep only that. Each root tried to keep positions unique by skipping ahead to the wall clock,
and past whatever a host had seen of a lost log. No such rule can be certain: with the same disks and clock, every choice of the first run is open to the second.

**Fix.** The ticket is opaque. It has equality and `to_string`, and no conversion, fields or order. An order would invite a handler to keep only the highest ticket that it has seen.
The skip is deleted, with the root's record of used positions. Batches and the store's head keep their fields for it, since a root of 0.7.0 writes them.

A handler that was compiled for 0.7.0 and keeps only the position loses the skip's protection under a new root. The manual of 0.7.0 already said to store
`to_string(ticket)`, and the upgrade step asks for that before the first coordinator is upgraded.

| Way that lost | Why |
|---|---|
| Skip at random, and then wait until the clock has passed the skip | It spreads the positions no more than a boot's own timing does |
| More positions a microsecond | Four kept a position under 2^53 for 71 years, so that JSON and metrics held it exactly |

**Test.** `tests/cases/members/position-handler-ticket-repeats` shows that each way to keep only the position fails to compile.
`ticket-repeats-when-clock-and-all-disks-go-back` shows that whole tickets differ.
