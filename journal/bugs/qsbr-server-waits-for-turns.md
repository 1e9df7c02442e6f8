# A qsbr server whose workers shared a core answered a tenth as many requests

**Symptom** Two workers that block in `recv` while online gave 888 answers in 2 s, against about 8,000 with no RCU.

**Cause** Each found the other's mark on the core, and booked a turn. It then blocked in that turn, and the other slept until its timer.
Turns were designed for readers that poll.

**Fix** Where a turn is due, a reader asks the kernel how often it has slept. After three sleeps in successive turns that were neither
the library's nor in an announced idle spell, it takes no turns. The verdict lasts 20 ms, and twice as long each time that it is confirmed, up to 640 ms.
The same program now gives 8,035 answers, against 7,842 with no RCU.

**On the way** A waiter could instead notice that the core is idle. It can only do so by a timer, which would still cost each request up to 1 ms.
One sleep cannot be the sign: page faults would then take pollers out of the timetable, where the kernel preempts them in their sections.

**Tests** `CoreSharing.ReadersThatBlockWhileBusyTakeNoTurns` and `SleepHabit.*`.
