# Turns as a queue

A core's timetable used to be cut from the wall clock. That failed in both directions. Turns that ended early left bookings ever
further ahead, so one missed ring stranded every sleeper for minutes. And when other programs took the core, timers kept starting
readers until thousands were runnable, and one that was preempted in a section waited for them all.

**Decision.** Slots are places in a queue, and an origin gives them times.

- A reader that begins its turn moves the origin if the queue is over 9 ms early or 20 ms late. Within those bounds turns stretch and
  shrink as before, so on an undisturbed core no timer fires and a turn costs one switch of threads.
- A timer starts nobody while some reader has been seen in its turn in the last millisecond, or [longer](bugs/sleepers-polling-starves-the-queue.md) for a sleeper far from the head. The sleeper estimates again, with a
  stretch of up to four times, so a slow queue costs it a few wakeups.
- If the queue is unattended, the next reader starts itself, provided that it woke promptly and so found the core free. Any other
  looks twice, 1 ms apart, and then rings for the first sleeper. The second look matters: after a rival's slice the last reader is
  merely preempted, and many others are awake by their timers and answer no ring.
- The choice of a core counts the bookings that have not begun.

**Measured**, in single runs of 12 s on four cores of a busy machine, with 1,024 unpinned readers a core. The longest grace period was
0.1 s beside two spinning programs a core, and 0.5 s beside four. Beside eight it was 1.8 s, and two readers were named: there is no
collapse, but a reader that is preempted in a section still waits long for a ninth of a core.

**Rejected.** Waking the next reader to set its timer costs a second switch in each turn. Letting a late reader lose its turn drains
a backlog, but puts no bound on a wait. Times that each reader works out for itself keep short turns short in every later round.

**Format.** The queue's words lie in the padding of a core's record. Processes of 0.4.0 keep their own timetable beside it, as
another domain would, so the segment's version stays 3.
