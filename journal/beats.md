# What the slowest frees wait for, and the hypervisor's ticks

## The problem

[ticks.md](ticks.md) left nine tenths of the tail as "the hypervisor, beyond any tracker". Nobody had looked at when those pauses come.

We logged the gaps in spinning threads' clocks, and folded them by 1, 4 and 10 ms. On the family 26 machine two more pauses stop every
core at once each 10 ms, for 20 to 90 µs. One keeps its phase to 1 µs, and the other drifts by 1.1 µs a second. Family 25 machines have
one, which drifts by 9 to 16 µs a second. We take them for the ticks of the hosts underneath.

A throwaway build then logged each slow free, the seats that its writer found late, and each turn and wake, beside `perf`'s record of
interrupts and page faults. These are frees over 25 µs in each thousand, with 28 reader cores, 12 GB and family 26, on a day when
other tenants held reads to a third of their usual rate. p99 passes 25 µs when a column adds up to 10.

| The free waited for | Day, 3 runs | The same with beats, 4 runs | Night, 2 runs | Can a tracker help? |
|---|---|---|---|---|
| Four or more cores at once: a beat | 4.2 to 8.5 | 0.3 to 0.7 | 5.6, 7.5 | Yes |
| One core, with no switch | 4.5 to 6.4 | 3.8 to 9.6 | 29, 28 | By day no. At night two thirds go with `SCHED_BATCH` |
| Its own writer, or the other one in its section, paused | 2.5 to 9.6 | 5.1 to 7.7 | 9.5, 6.2 | Only by making writers late |
| The cold first section of a turn | 3.1 to 4.1 | 2.1 to 3.6 | 2.2, 2.3 | Perhaps; see below |
| The cold first section after a wake | 0 | 0 | 4.5, 4.8 | No |
| A reader that a waking thread displaced | 0 | 0 | 3.2, under 1.6 | `SCHED_BATCH` |
| The kernel's tick, or a pause over 250 µs | 1.3 to 3.5 | 1.1 to 1.8 | over 10, 8.1 | No |

A fourth day without beats had a stall of 29 ms that we did not explain, and is left out.

## Sitting out the beats

| Way to learn them | Verdict |
|---|---|
| A housekeeper spins for three frames, and compares gaps | 60 ms of CPU each time, again and again to follow drift. Not built |
| Every look at the clock votes in a histogram of phases | Touches shared lines 10,000 times a second on each core. Not built |
| **A slow stretch between two looks is watched one frame later** | Chosen. Readers already have the times, and sitting out a beat measures it again |

Each process learns alone, so the segment is unchanged. Within a second or two, readers were outside their sections for 99% of the beats,
or 70% in one run. Waiting takes 5 µs each time, 0.1% of a core with two beats, and false guesses take another 0.03 to 0.05%.

Runs in turn, with learning switched off and on in one build. Family 25, day:

| | Off | On |
|---|---|---|
| 8 reader cores, 256 MB: p99, µs | 17, 27, 17, 19, 25, 17, 13, 15, 13, 17, 16, 15 | 12, 17, 33, 8, 8, 17, 8, 9, 10, 11, 10, 12 |
| The same: reads against `none`, 6 runs | 97.5 to 97.9% | 97.1 to 97.7% |
| 28 reader cores, 12 GB, `--paired`: p99, µs | 414, 143, 55, 22, 30, 35 | 209, 128, 55, 29, 15, 19 |
| The same at night | 340, 311, 152, 42, 55, 53 | 233, 606, 47, 54, 45, 35 |
| The same: reads by day and night | 97.2 to 98.0% | 97.1 to 97.6% |

The first three pairs at 28 cores had 0.1 to 0.5% of their time stolen, and the rest at most 0.1%. **On the crowded family 26 machine, 28 cores
showed no gain**: 0.2.0 gave 83, 46 and 36 µs, and the new build 524, 85 and 45. The trace above shows why: the beats were gone, but other
pauses alone were over 1%. Those grow with the number of cores and beats do not. Paired reads there ranged from 95 to 99% for both builds.
We kept it for the gain on fewer cores and quiet hosts. It costs about 0.2% of reads, and 0.01 to 0.06 cores of the tracker's CPU.

Six more rounds at full size on family 26 (28 cores, 12 GB, `--paired`, a 3 s night and a 4 s day) ran 0.2.0, this build and tuned DPDK in turn.
Reads were again a third of their usual rate. A fault test shared the machine by accident until the start of the third round.

| p99, µs | 0.2.0 | With beats | Tuned DPDK |
|---|---|---|---|
| Day, rounds 3 to 6 | 32, 31, 31, 42 | 20, 25, 38, 30 | 58, 85, 69, 66 |
| Night, rounds 4 to 6 | 86, 99, 98 | 65, 88, 65 | 88, 105, 104 |
| Day, rounds 1 and 2, sharing the machine | 208,000, 948,000 | 38,000, 24,000 | 4,400, 4,800 |
| Day reads against `none`, rounds 3 to 6 | 95.9 to 97.7% | 96.1 to 98.7% | 87.8 to 91.3% |

The accident is worth a proper trial: when other programs take the readers' cores, DPDK's tail was five times shorter or better. Six rounds
confined by mistake to 8 cores, beside that test, showed no gain from beats (day 158 to 332 µs against 150 to 504), and DPDK level (125 to 270).

None of this needs a tree, so `dpdk-sharing` runs DPDK's readers through the same code. On 8 cores it gave 19, 12, 40, 11, 10 and 15 µs,
where tuned DPDK gave 30, 19, 23, 31, 31 and 26. So our lead at p99 is mostly this trick.

## Threads that wake

At night about 10 frees in a thousand waited 60 µs behind a reschedule interrupt, and with paced readers a third or more of the slowest
waited for a displaced reader. Both vanish if the waking thread has `SCHED_BATCH`, as tuned DPDK's do. The case of 64 KiB objects is a night,
and probably loses the same way; page faults were 3 in a thousand at most. p99 in µs, family 26, in turn:

| | Default | `SCHED_BATCH` from the start | Tuned DPDK |
|---|---|---|---|
| Night | 168, 156, 103 | 100, 89, 121 | 94, 135, 93 |
| Paced readers | 95, 78, 76 | 75, 82, 75 | 109, 78, 73 |
| 64 KiB objects | 118, 82, 2,818 | 61, 85, 72 | 114, 79, 113 |

We did not make it the default. At registration the library cannot tell a reader from a writer or a program's main thread. A writer would
stop getting the core when it wakes, and children would inherit the policy. Instead a program may choose it, which used to cost the thread
its long slice and now does not. What remains with paced readers is the first section after each wake, 30 to 50 µs with cold caches for any tracker.

## What failed

- **All cores changing turns at the same ticks** (`experiments/aligned_turns`) should halve the cold first sections. On family 25 they were
  0.3 to 0.8 in a thousand without it and 0.1 to 1.1 with it. One run on family 26 gave 5.2 against 2.1 to 3.6.
- **A writer's patience capped at 4 µs** took the paced p50 from 13 to 9 µs in one run, and did nothing for p99.

## The 7 ms after a kill

We had blamed the kernel's teardown of the dead process. It was the kill itself. The runner first has one of the victim's readers hold a
section, and that reader waits for its turn, up to 1.25 s. So the kill fell inside the half second "100 ms after the kill" about one time
in three, and otherwise after it. Every quiet run had a 10 to 12 ms stall in some phase.

The thread was dead within 2.5 ms. The rest was the housekeeper, which sleeps 8 ms at a time behind writers that collect, and adopts at its
second tick. Now a scan that finds a late reader dead wakes it. From the signal to the free, in ms, 4,096 busy readers:

| Before | 13.4, 11.0, 12.2, 8.4, 12.1, 11.0, 11.0, 3.0, 11.9 |
|---|---|
| Wake the housekeeper that ticks | 1.4, 6.9, 1.0, 1.6, 0.8, 0.7, 6.0, 1.8, 0.4 |
| And call in another if none wakes, since it may have died too (chosen; a quieter host) | 0.7, 0.6, 0.4, 0.8, 1.1, 0.4 |

We also guessed that the dying thread woke on another core, out of the hurry's reach. In all 27 kills it ended on its own.

## 0.3.0 against 0.2.0, on another machine

Day p99 in µs, on 32 cores of family 25, with the releases in turn. In each run gracetree went first and tuned DPDK second. The
share of time stolen from each is in brackets.

| 0.3.0 | DPDK beside it | 0.2.0 | DPDK beside it |
|---|---|---|---|
| 532 (0.35%) | 87 (0.29%) | 324 (0.38%) | 11,900 (3.0%) |
| 8,320 (9.8%) | 266 (13%) | 1,160 (0.58%) | 242 (1.5%) |
| 44 (0.11%) | 52 (0.02%) | 34,600 (1.4%) | 133 (5.6%) |
| 7,860 (4.7%) | 61 (3.5%) | 47 (0.09%) | 80 (0.07%) |
| 32 (0.05%) | 67 (0.05%) | 1,520 (0.19%) | 82 (2.1%) |
| 1,290 (3.0%) | 62 (2.7%) | 45 (0.03%) | 55 (0.03%) |
| 43 (0.01%) | 55 (0.01%) | 54 (0.01%) | 58 (0.01%) |
| 15 (0.01%) | 35 (0.01%) | 46 (0.00%) | 39 (0.01%) |

DPDK was far ahead in all four of the noisy runs, with as much stolen. The share covers a whole run, night and filling included, so it
does not say that the day phases were hit alike.

So we ran the opposite order on another such machine. There DPDK was behind in six runs of eight, which points at the order or at chance.

| 0.3.0 | DPDK before it | 0.2.0 | DPDK before it |
|---|---|---|---|
| 1,330 (2.8%) | 7,860 (3.0%) | 4,030 (3.7%) | 5,110 (4.8%) |
| 303 (0.48%) | 606 (1.1%) | 2,560 (2.5%) | 1,930 (2.0%) |
| 1,160 (0.56%) | 496 (0.64%) | 1,790 (0.94%) | 365 (0.46%) |
| 1,900 (1.0%) | 2,160 (2.8%) | 4,160 (0.60%) | 240 (0.55%) |
| 446 (1.7%) | 885 (0.91%) | 1,610 (1.8%) | 1,520 (0.99%) |
| 55 (0.04%) | 125 (0.09%) | 227 (0.24%) | 207 (0.17%) |
| 44 (0.01%) | 65 (0.02%) | 54 (0.02%) | 56 (0.01%) |
| 56 (0.01%) | 37 (0.01%) | 55 (0.01%) | 57 (0.02%) |
