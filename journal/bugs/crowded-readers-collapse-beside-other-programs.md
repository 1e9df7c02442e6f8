# Turns collapsed beside other programs

**Found by** a tester of the tree and the read side.

**Symptom.** Grace periods of 10 s, and hundreds of healthy readers named.

**Cause.** Timers started readers whether or not those before them had run, and late readers did not count in the choice of a
core.

**Fix.** The timetable is a queue whose times follow it; see [turns-as-a-queue.md](../turns-as-a-queue.md).

**Test.** `tests/cases/host/crowded-readers-collapse-beside-other-programs` and
`Timetable.StartsNoReaderByItsTimerWhileAnotherIsInItsTurn`.

**Cost.** On a small share of a core a round lasts longer than 1.2 s, and a sleeper wakes a few times before its turn.
