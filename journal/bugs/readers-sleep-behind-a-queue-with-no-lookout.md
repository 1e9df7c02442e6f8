# Readers slept behind a queue with no lookout

**Found by** a review of [turns on a contended core](../contended-cores.md), and then shown with one core, one spinning program and up to 128 readers.

**Symptom.** A process that was killed, and started again 0.15 s later, read nothing for 2.3 s. Before there were lookouts that took 0.02 s. And when each of 64 or 100 readers blocked
in its turn, the last ran after 11 and 15 s, with gaps of 7 and 9 s in which none did. No free was held, since sleepers are outside their sections.

**Cause.** Only a lookout passes over a silent reader soon, and lookouts come from steady booking. Newcomers book one slot each, so 128 of them seldom include one, and on a contended core they
no longer noticed that the queue was deserted. A queue that drains has none behind its last.

**Fix.** A reader that books in a deserted queue looks once, after 10 ms. The last sleeper of a queue becomes a lookout when its timer fires. The restart then took 0.02 s.
The last of 64 blocking readers ran after 3.0 to 4.2 s in five runs.

**Tests.** `Timetable.ANewcomerDoesNotSleepBehindADeadQueueOnAContendedCore` and `Timetable.TheLastSleeperOfADrainingQueueBecomesALookout`.

**A second fix.** A sleeper's first timer was twice its previous wait, so with no lookout left it slept for up to 10 s. Now every sleeper also wakes 1.5 s after the last turn that it knows of,
and moves the queue on if there has been none since. `tests/cases/host/readers-sleep-behind-a-queue-with-no-lookout` shows it.

**Cost.** Where a round takes over 1.5 s, each sleeper wakes once in that time.
