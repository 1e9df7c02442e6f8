# Readers slept behind a queue with no lookout

**Found by** a review of [turns on a contended core](../contended-cores.md), and then shown with one core, one spinning program and up to 128 readers.

**Symptom.** A process that was killed, and started again 0.15 s later, read nothing for 2.3 s. Before there were lookouts that took 0.02 s. And when each of 64 or 100 readers blocked
in its turn, the last ran after 11 and 15 s, with gaps of 7 and 9 s in which none did. No free was held, since sleepers are outside their sections.

**Cause.** Only a lookout passes over a silent reader soon, and lookouts come from steady booking. Newcomers book one slot each, so 128 of them seldom include one, and on a contended core they
no longer noticed that the queue was deserted. A queue that drains has none behind its last.

**Fix.** A reader that books in a deserted queue looks once, after 10 ms. The last sleeper of a queue becomes a lookout when its timer fires. The restart then took 0.02 s.
The last of 64 blocking readers ran after 3.0 to 4.2 s in five runs.

**Tests.** `Timetable.ANewcomerDoesNotSleepBehindADeadQueueOnAContendedCore` and `Timetable.TheLastSleeperOfADrainingQueueBecomesALookout`.

**Still open.** The last sleeper's first timer is twice its previous wait. So with 100 or 128 blocking readers the last still ran after 4 to 9 s, against 4.3 s in one run before there were lookouts.
The survivors of a killed process, and a process that starts within 0.1 s, wait 2.1 to 2.3 s, against 0.9 to 1.1. Shorter sleeps would bring back the polling that lookouts ended.
