# A handler that keeps only a ticket's position can see it twice (open)

**Found by** a reader of the code.

**Symptom.** Every disk and the clock are put back, and the first handler comes at a reading of the clock that the lost log had covered. Its position
is a lost handler's. The whole `HandlerTicket` differs.

**Cause.** Nothing is left that knows of the lost log.

**Fix.** No certain one is possible in 64 bits that must rise: see
[ticket-repeats-when-clock-and-all-disks-go-back.md](ticket-repeats-when-clock-and-all-disks-go-back.md). The names of etcd's generations do not help,
since they tell two histories apart only where both are present. Taking away the conversion to `Position` would break every handler that needs only
the order.

**Test.** `tests/cases/members/position-handler-ticket-repeats`, which is expected to fail.
