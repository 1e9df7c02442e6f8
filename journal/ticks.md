# The tail that preemption leaves: the kernel's tick

## The problem

Once readers yielded, our p99 and tuned DPDK's were alike, 30 to 70 µs on a quiet host, though our p50 was half of its. We wrote
that off as the hypervisor, which no tracker can skip. That was a guess, and wrong in part.

Spinning threads that log the gaps in their clocks (now `gracetree-pauses`) showed one gap every 4 ms on every core, 35 µs long at
the median. It is the kernel's tick, which is slow in a virtual machine. That is 0.9% of the time, and more for the slowest of
many cores, so it decides p99. It is also punctual: all 14,947 began between 4 µs before and 2 µs after a multiple of 4 ms on the
monotonic clock.

| Wait for all pauses in progress, 12 cores, quiet host | p98 | p99 | p99.9 |
|---|---|---|---|
| All pauses | 12 µs | 32 µs | 63 µs |
| Ticks left out | 1 µs | 9 µs | 52 µs |

A reader cannot be skipped while it is in a section, but it can be out of its section when the tick comes.

## Options

Figures are from 1,168 readers on 8 cores, a 256 MB table, 50,000 replacements a second and 3 s runs, taken in turn while other
work used the machine's other 20 cores.

| Readers | p99, µs |
|---|---|
| In a section at the tick | 53, 53, 22 |
| Out of it (chosen) | 32, 13, 16 |
| Tuned DPDK | 37, 34, 54 |

A processor already counts safe points down to a look at the clock. It now aims each countdown halfway to the next tick, leaves
its seat within a section or two of it, and spins until a gap in the clock shows that the tick has been. That costs about 5 µs in
4 ms. Turns end there too, so the switch and the tick share one absence.

The period is the resolution of the coarse clock. We did not try to learn the phase: where no tick is seen the attempts thin out
to one in 128, and the earlier remedies still hold. None of this needs a tree, and a peer could do the same.

## Tracker CPU

At 8 reader cores, in cores:

| | Readers' slow paths | Writers polling | Writers replacing | Housekeepers |
|---|---|---|---|---|
| Tuned DPDK | 0.010 | 0.157 | 0.026 | 0 |
| gracetree | 0.035 | 0.038 | 0.046 | 0.010 to 0.018 |

- **Patience.** A writer scanned at once, and again every 2 µs. Early scans found nothing and took the seats from the readers about
  to write them. The first scan now waits for a learned time. The total fell from 0.24, 0.24, 0.22 to 0.21, 0.21, 0.20, at the same p50.
- **The housekeeper** ticked every millisecond behind writers that needed no help (0.038). It now slows to 8 ms while it finds
  nothing to do.
- **No gain:** skipping the look at the current core on a plain report (0.035 against 0.032). Taken out again.

The accounts favour the peers a little: our swap and our readers' reports are charged, and theirs are not.

## What limits it

With the ticks gone, pauses over 70 µs inside sections in a 5 s run were:

| Cause | Count | Total |
|---|---|---|
| No switch of threads: the hypervisor or an interrupt | 531, 795 | 42, 60 ms |
| Preempted, and back at once | 11, 11 | 0.9, 0.9 ms |
| Preempted, and hurried back | 9, 18 | 2.8, 4.7 ms |

We concluded that nine tenths of the tail is beyond any tracker, which was [wrong in part](beats.md). It grows with the number of cores. On a host with 10% of its time stolen
the floor's own p99 was 27 to 84 ms. Ours was then 41 to 78 ms and tuned DPDK's 38 to 51.

**50 times below the best `yield` peer** is out of reach for the same reason. When that peer's readers happen not to be preempted,
its p99 is the floor with ticks, and a fiftieth of that is shorter than one section.

## Where DPDK is still ahead

On 28 reader cores the gain is smaller than on 8, since the other pauses add up: day p99 was 54, 31 and 32 µs against tuned
DPDK's 28, 39 and 58. At night it was 1.77, 1.08 and 0.79 times DPDK's, and it also lost with paced readers (two rounds of three) and
with 64 KiB objects (all three).

The likely cause is a thread that wakes. Tuned DPDK's readers have `SCHED_BATCH` from the start, so one that wakes waits for a yield. Ours
take it only once they have shared a core, so each of the night's 200 wakes a second may preempt a reader in its section. Under
heavy churn, where every thread has soon had a turn, we are ahead in two rounds of three. With a foreign thread waking 27 times a
second on each of 8 cores, our p99 rose from about 14 µs to 51 and 42, and DPDK's was 32.

A trial build took the policy on registration. Night, 28 reader cores, 4 GB, 2 s runs in turn on a busier host:

| Readers | p99, µs |
|---|---|
| As released | 319, 184, 96 |
| `SCHED_BATCH` from registration | 270, 147, 55 |
| Tuned DPDK | 336, 85, 80 |

It helped in all three, but does not reach half of DPDK's, and it changes the policy of threads that never go busy. [beats.md](beats.md#threads-that-wake) has the trace and the choice.

**p99 from 256 to 16,384 registered** doubled in two rounds of three, from 16 to 30 µs. Five more pairs gave 45 and 75, 53 and 42,
44 and 31, 42 and 31, 56 and 42. So the host's pauses set it, not the count.

`gracetree-pauses` first used every core. Any stray process then preempted it, and it gave a floor of 6.6 ms beside real runs with
a p99 of 26 µs. It now leaves an eighth free, as the runner does.
