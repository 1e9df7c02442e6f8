# Turns on a contended core

## The problem

Four domains with 256 readers each, on the same four cores, had [healthy readers named as stalled](bugs/readers-of-several-domains-stall-on-shared-cores.md).
One domain rescues a preempted reader by leaving the core free. With several, the core never comes free, so the kernel's fairness decides.

Traces of `sched_switch`, `sched_yield` and naps on Linux 7.3 showed three things.

- A reader that had run for 14 ms and was then preempted waited 0.5 s. The kernel holds it back until every runnable rival has caught up.
- A reader that yielded to a writer waited 5.6 s. A yield is charged as the whole 100 ms slice.
- Meanwhile its queue looked deserted, so timers woke sleepers and started readers. Each is one more rival, which lengthens both waits.

So a wait is about the length of the run times the number of runnable threads, and both must be small.

## The design

| Question | Choice | Why |
|---|---|---|
| When is a core contended? | While woken readers wait for it for over an eighth of the time, past an allowance of 10 ms, and for up to 1 s more | One late handover would let a kernel thread shorten the turns of a lone domain. The count fits the word that was there, so the format is unchanged |
| How long is a turn there? | 0.5 ms, with no yield | A writer has its chance at the end of each |
| Who watches the queue? | Up to four lookouts, every 10 ms. The rest sleep for twice their expected wait | It bounds the runnable readers, however long the queue. A slot's number says who is a lookout, so there is no post to hand over or to lose |
| When does a reader move? | Only to a queue of half the length | A queue with gaps of 100 ms looked abandoned, so nearly every turn ended in a move. A thread that moves stays runnable until its new core has run it |

## Trials

These are single runs of 3 to 8 s on four cores of a busy machine, with a writer for each domain. Figures are the longest grace period.

| Variant | Four domains of 256 | 4,096 readers beside eight programs a core |
|---|---|---|
| Short turns for 0.1 s after one late handover, and a lease of 0.1 s for the holder | 0.12, 1.4, 2.2 s | 2.3 s |
| The same, with yields; with no lease | 0.36 s; 0.35 s | |
| The first, for 1 s | 11, 39, 50 ms | 3.2 s |
| And a slice of 4 ms; of 1 ms | 8, 10, 43 ms; 10, 10, 55 ms | 0.5, 0.8, 0.8 s; 0.7 s |
| Lookouts in place of the lease | 12 ms | 1.4 s |
| And fewer moves | 9 to 16 ms in five | 0.2, 0.3, 1.5, 2.5 s |
| That with a slice of 0.7 ms | | 0.4, 1.1, 2.1 s |
| **And sleeps that follow the real waits** (chosen) | | 0.2, 0.4, 0.6, 1.7 s |

A mark of 0.1 s lapsed during the very waits that it should have prevented, and readers went back to turns of 9 ms. A shorter slice showed no clear gain, and needs a change of policy
each time that contention comes or goes.

**Not built.** One timetable for all of a user's domains needs a file that belongs to none of them and that somebody must remove. It would not help beside other users or other programs, and a
domain with one reader would wait a round for another's thousand. Asking the kernel for the holder's state needs `/proc` and its pid namespace, and each sleeper that asked would still be runnable.
