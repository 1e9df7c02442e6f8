# Handlers that went online inside `synchronize_rcu` starved grace periods, and were never named

**Found by** a tester of [the fix](qsbr-handler-ends-another-flavours-section.md) that caused it, as two finds. It was never released.

**Symptom.** With overlapping handlers of 2 ms, no `synchronize_rcu` returned in 4 s. Such a handler that stalled was not reported.

**Cause.** A handler that goes online inside another call opens a section with no place, which the stall detector cannot see, and whose shared count
must reach zero. That was meant for a window of a few instructions, but a wait is also a call.

**Fix.** A wait changes no section, and says so. A handler that lands in one makes the thread's own processor busy.

**Test.** `tests/cases/api/online-handlers-starve-grace-periods` and `tests/cases/api/stalled-online-handler-never-named`.

**On the way.** An interrupt of the processor would not do, since the handler may stay online after it returns.

**Cost.** Two stores in a wait. A handler that goes online in one of the remaining windows was not named if it stalled there, until [a later fix](online-handler-in-another-call-never-named.md).
