# Readers of a shared core slept for minutes

**Found by** a tester of the tree and the read side.

**Symptom.** Once one reader went idle, died or stopped in its turn, the others slept for up to eight times their uptime.

**Cause.** Slots were wall-clock times, and the unused ones of a turn that ended early were never given back.

**Fix.** The timetable is a queue whose times follow it; see [turns-as-a-queue.md](../turns-as-a-queue.md).

**Test.** `tests/cases/host/readers-sleep-for-minutes-in-quiescent` and `Timetable.TurnsThatEndEarlyPutNoLaterOneOff`.

**Cost.** None expected.
