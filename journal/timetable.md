# Turns by timetable

This replaces the yielding turns of [preemption.md](preemption.md), and the learned pauses of [ticks.md](ticks.md). Both are
kept in `experiments/yielding_turns`.

## The problem

0.3.0's readers took turns with `sched_yield` and a 100 ms slice. That had three faults.

- It needs Linux 6.12.63. On Debian 12's kernel a free took 0.7 s, and the run failed with false stall reports.
- A yield gives up the slice, so a reader got 2% of a core beside a CPU-bound process.
- A reader could learn that its core was shared only by yielding. So one with a core of its own yielded, changed its
  policy and waited out ticks, 357 times a second.

## The design

Busy readers on a core book turns in a timetable and sleep between them, so the kernel sees one runnable reader.

| Question | Choice | Why |
|---|---|---|
| How does a reader know that it shares? | It leaves a mark on its core, and finds another's | Passive, so a reader with its own core does nothing. A stale mark costs a booking in an empty timetable, which does not wait |
| How long is a turn? | 1.2 s over the bookings since its last, from 250 µs to 9 ms | A switch costs about 70 µs in cold caches, so fixed turns of 2 ms would lose 3% of the reads. With 9 ms fixed, a round of 2,048 threads is 18 s |
| How many futexes? | 256 a core, each with 32 channels | Every slot of two seconds has its own, so nobody is woken for another's turn |
| And a process that takes no turns? | Once preempted three times in 60 ms, wait out ticks, and give up nothing | The kernel takes the core at a tick, whatever the kernel's version or the process's autogroup. Sleeping or yielding instead would have to guess the fair share |

## Yielding against the timetable

32 EPYC vCPUs, Linux 7.3, 4 GB table, 4 s, `gracetree-bench --check inline`, three runs of each in turn. Both have 0.3.0's
tree, so only the turns differ. Times are µs.

| | Yielding | Timetable, first version | Tuned DPDK |
|---|---|---|---|
| Day, p50 | 4.9, 5.1, 6.2 | 5.1, 6.3, 5.1 | 13.7, 13.4, 11.9 |
| Day, p99 | 123, 54, 55 | 43, 55, 41 | 54, 88, 53 |
| Day, max | 2,472, 8,208, 1,081 | 315, 494, 286 | 896, 640, 806 |
| Day, tracker cores | 0.38, 0.36, 0.40 | 0.32, 0.34, 0.32 | 0.52, 0.51, 0.50 |
| Day, reads against `none` | 0.976, 0.978, 0.973 | 0.976, 0.976, 0.979 | |
| Night, p99 | 54, 77, 55 | **139, 156, 145** | |
| Night, reads against `none` | 0.977, 0.975, 0.976 | 0.975, 0.973, 0.979 | |
| 584 readers and a writer on 4 cores, M reads/s | 121, 118, 119 | 131, 123, 133 | |

Under QEMU's software emulation, with 300 readers on 2 cores and 5,000 replacements a second, on a busy machine:

| Kernel | Yielding, p50 | Timetable, p50 in five runs |
|---|---|---|
| 6.1.197 | 713 ms; failed | 156 µs, 160 µs, 6.2 ms, 1.4 ms, 135 µs |
| 6.12.124 | | 203 µs, 150 µs, 13 ms, 397 µs, 158 µs |

Each column's two runs were made at the same time. The third and fourth met a load average near 90. All passed but 6.12's
first, for the reason below.

## What failed

1. **A slow start.** A reader withdraws its mark when it sleeps, so the next newcomer found none, ran a whole slice and was
   preempted in a section. With 150 threads a core under emulation that took 1.2 s to settle, and six readers were named as
   stalled. A core now stays marked as crowded for 100 ms after two readers book in a row. The worst wait fell to 0.6 s.
2. **A free run for every newcomer.** A thread that goes busy ran 300 µs before it booked, so that short bursts of work would
   not wait a round. But a thread that wakes has usually preempted the holder. At 200 swaps a second that is the night's p99
   above. Now only a thread whose last spell was short runs free.
3. **Measuring the round only on one core.** An unpinned thread that moved at every turn stayed a newcomer, and got 1% of its
   share. It now measures the round of the core that it leaves.

4. **A turn that began early ran to its booked end.** When nine readers in ten go idle at once, each hands its turn on at once, and
   the next that stays busy may be a second ahead of its slots. A trace of context switches showed such readers running for the whole
   100 ms slice, and then being preempted in a section: once for 102 ms, since nobody had booked lately and so nobody heeded the hurry.
   It was found from a night whose p99 was 190 to 230 µs where the day's was 45 to 84, and only straight after a day. The guess had been
   newcomers' wakeups, but 200 swaps a second on 4 cores had a p99 of 31 µs in a settled night. A turn now ends 18 ms after it began at
   the latest, and the clock catches up with the timetable by the extra 9 ms. In the 1.5 s after the change of load, readers preempted
   each other 36 times before, and 2, 13 and 3 times in three traces after.

## With the climbing tree, against tuned DPDK

At ba54a1b, as above but for 3 s, on a noisier host: the first pair of runs waited 4 to 5 s for the host's cores. The last three
rows have one core for readers, a 20 MB table, a writer that sleeps between polls, and 1 s measured.

| | gracetree | Tuned DPDK |
|---|---|---|
| Day, p50 | 6.8, 6.3, 5.2 | 15.5, 15.2, 13.8 |
| Day, p99 | 1,212, 340, 63 | 942, 217, 207 |
| Night, p50 | 6.6, 5.8, 6.5 | 15.4, 13.1, 14.5 |
| Night, p99 | 299, 93, 118 | 2,261, 122, 160 |
| Day, tracker cores | 0.81, 0.84, 0.70 | 0.61, 0.57, 0.53 |
| Night, reads against `none` | 0.960, 0.963, 0.960 | |
| One reader beside a CPU-bound process, p99 | 99, 99, 91 | 80, 80, 80 |
| Two readers | 102, 98, 91 | 104, 2,261, 78 |
| Two, with that process in its own session | 100, 89, 90 | 34, 81, 81 |

The CPU-bound process waited for 43 to 47% of each run beside gracetree, and for 22 to 43% beside DPDK, whose readers did a
third to three quarters as many reads.

The night's p99 is now no worse than DPDK's. Three targets are missed:

- Reads are at 96% of `none`, not 97%, and the tracker takes more CPU than DPDK, not half. With these turns and 0.3.0's tree
  the figures were 97.5% and 0.33 cores. A profile of the night on 14 reader cores puts about 1% of all samples in the
  climb, three quarters of that in loading and swapping the word above, and under 0.1% in the turns' own code. Fetching those
  lines at one safe point and reporting at the next would hide the miss, for one section's latency; that has not been timed.
- Beside a CPU-bound process, p99 is usually 10 to 20 µs above DPDK's.
- By day, p99 was above DPDK's in two runs of three.
