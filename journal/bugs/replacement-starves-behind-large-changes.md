# A replacement starved behind large changes

**Found by** a tester of the core. 0.4.0 has it too.

**Symptom.** With no fault, a single replacement waited for up to 14 s beside a writer that made large changes back to back.

**Cause.** It slept for up to 1 ms between looks for open lanes, and had to hit the microsecond between two turns. Its count of tries rose only when that wait ended.

**Fix.** After 4 ms, and eight more looks that each found a holder at work, it queues for the turn. Looks are counted and not time, so that waiters which have merely
lost their cores do not start [the queue that fed itself](../classifier-changes.md#a-queue-that-fed-itself).

**Test.** The case `classifier/replacement-starves-behind-large-changes`.

**Cost.** Such a replacement spins while it queues.
