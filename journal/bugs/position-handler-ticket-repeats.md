# A handler that keeps only a ticket's position can see it twice (open)

**Found by** a reader of the code.

**Symptom.** Every disk and the clock are put back, and the first handler comes at a reading of the clock that the lost log had covered. Its position
is a lost handler's. The whole `HandlerTicket` differs.

**Cause.** Nothing is left that knows of the lost log.

**Fix.** No certain one is possible in 64 bits that must rise: see
[ticket-repeats-when-clock-and-all-disks-go-back.md](ticket-repeats-when-clock-and-all-disks-go-back.md). The names of etcd's generations do not help,
since they tell two histories apart only where both are present. Taking away the conversion to `Position` would break every handler that needs only
the order.

Refusing or waiting does not help. Take a run that starts from some disks and clock, and gives a handler position p. Put those disks and that clock back.
Every member now sees what it saw the first time, so each choice of the first run is open to the second, p among them. A rule that refuses or waits for ever
in the second run does so in the first, which is an ordinary start. A wait that ends moves both runs alike.

Only chance is left, and it cannot be widened for free:

| Way | Why not |
|---|---|
| Skip at random, and then wait until the clock has passed the skip | That keeps the certainty under a right clock, but is the same as a later first handler. A wait of a second spreads the positions no more than a boot's own timing does. It would pass the case, whose clock stands still, and help nobody |
| More positions a microsecond | Four keep a position under 2^53 for 71 years, so that JSON and metrics hold it exactly |

A witness that does not go back would do, and the handler's destination is one. That is what storing the whole ticket uses.

**Test.** `tests/cases/members/position-handler-ticket-repeats`, which is expected to fail.
