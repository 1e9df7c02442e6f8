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
| How long is a turn there? | 0.5 ms, with no yield unless the last wait for a turn was under 4 ms | A writer has its chance at the end of each, but [needs more among a few readers](bugs/readers-crowd-out-a-one-core-agent.md) |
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

## Results

The case of four domains passed 10 times in a row. `main-job-unpinned-4` held on four cores, and in a trace of that job no preempted reader waited over 0.14 s. On 32 cores, with 4,096 readers, three runs named no
reader. They were cut off at 65 s, after that check. The earlier code named readers there, and had not finished its second load by then.

One domain, b2e6f841 against e625e839, in turn on 32 virtual cores, with 4,096 readers, a 4 GB table and 3 s measured. The last two rows have 584 readers and the writers on four cores. Times are µs.

| | Before | After |
|---|---|---|
| Day, p50 | 6.3, 6.3, 5.5 | 7.4, 5.8, 5.6 |
| Day, p99 | 410, 44, 69 | 25,200, 164, 84 |
| Day, M reads/s | 451, 497, 540 | 420, 508, 508 |
| Night, p50 | 5.0, 6.2, 4.9 | 754, 6.0, 6.0 |
| Night, p99 | not kept, 1,510, 76 | 15,300, 116, 137 |
| Night, M reads/s | 532, 456, 535 | 403, 484, 497 |
| Four cores, p99 | 303, 332, 291 | 397, 299, 295 |
| Four cores, M reads/s | 103, 91, 106 | 74, 100, 101 |

The first run after was far the worst. Its writers, on cores of their own, were also up to 13 ms late, which points to the hypervisor, but that is not proven. In the other two, the medians and reads lie within
the earlier range. By day p99 was higher in all three pairs, so these runs cannot rule out a loss there.

On four cores of a busy machine, a lone domain booked 8 to 21% more turns, with its start included, and read as fast. By night, with writers among the readers, two runs of three booked 2.4 and 3.4 times as many,
and the third no more than before. Their reads were 2 to 6% lower.

## What short turns cost

With 4,096 readers, reads against no synchronisation fell from 96% to 89%. That method takes every reader out of the timetable for half of the time, so the cores really are contended.
A build whose only difference was long turns took turns with the shipped one, on a busy machine:

| | Short turns | Long turns |
|---|---|---|
| 256 readers on four cores, against none | 88, 90, 90% | 92, 94, 94% |
| Their frees' p99, ms | 1.1, 0.7, 1.1 | 3.3, 3.1, 2.3 |
| 584 readers on eight crowded cores, against none | 76, 92, 78% | 96, 97, 96% |
| 256 readers alone, M reads/s | 125, 144, 111 | 115, 137, 114 |
| Beside a spinning program on each core | 144, 73, 107 | 89, 109, 101 |

So short turns explain the fall. They cost a contended core 4 to 20 points of that share, and the plain rates are too noisy to show a difference. They stay, since long ones got healthy readers named.

## What remains

- **Beside eight programs a core** the case passed 10 times in a row, with longest grace periods of 0.34 to 0.89 s, where 1 s names a reader. It stays open, since the trials above passed 1 s. In the traces the worst
  waits came as the programs started: hundreds of sleepers still have the timers of a calm core then. Lookouts on every core would end that, but would pass over a blocked reader later everywhere.
- **The job's script falls behind,** by 9 to 11 s on four cores and 18 to 20 s on 32. It shares a session with the readers, so the kernel gives each of its threads a fifth of a core. With the readers in sessions of their own,
  it kept 50,000 changes a second on four cores and the latest verdict was 0.8 s late. With the readers at `nice 15` that was 0.14 s.
