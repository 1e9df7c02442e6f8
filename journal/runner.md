# The runner: keeping the harness out of the result

The runner has to put 4,096 threads, signals and faults on 32 cores, and then blame the tracker only for what the tracker
did. Most of its decisions came from a failed run that turned out to be the harness's doing, or that hid a real bug.
The figures here are from a 32-core machine that was also compiling, so they show effects, not speeds.

## Scheduling sessions

**Problem.** The first run of the day workload accepted 14,058 of 50,000 replacements a second and named both writers as
stalled, although each was pinned to a core that no reader used.

**Wrong guess.** Page faults on the 12 GB mapping. `/proc/PID/task/TID/schedstat` said otherwise: the writer had run for
0.33 s and waited 4.1 s on the run queue, behind one compiler. Linux's autogroup gives each session an equal share and
spreads it over the cores by load, so a thread in the readers' session had 1/4,096 of a share on its own core.

| Option | Result |
|---|---|
| Everything in the launcher's session | Writers 7.8 s late at p99 |
| Each process in its own session | Not built: `sched_yield` gives way only within a group, so a hurried reader could not hand its core to another process's |
| Writers, watcher and checker in their own | Writers 1.4 ms late at p99. But with 16,384 readers the launcher itself starved: 21 of 5,000 interrupts a second were sent |
| The same, and the readers in one session that is not the launcher's | 4,987 of 5,000. Chosen |

A session can only be inherited, so a small leader process starts the readers with `CLONE_PARENT`. They stay the
launcher's children, which it needs in order to wait for a stop or a death. In timed runs with no reserved cores,
writers stay in the readers' session, because a peer's writers are threads of the readers' process and cannot leave it.

## Counting idle wakeups

| Option | Why not, or why |
|---|---|
| Each thread reads `getrusage` round its own sleep | Cheap, but a killed thread loses its stretch, and a page fault between the call and the sleep counts as a wakeup |
| Sweep `/proc` for all threads periodically | 13 µs a thread, so 53 ms of a housekeeping core for each sweep |
| Sample once when a stretch opens, and once before the launcher ends it | Chosen |

The launcher raises a counter before it wakes, signals, stops or kills a thread. A sample that still finds the counter
unchanged afterwards lies inside the stretch. The report gives the stretches' total length, because a zero over no
stretch at all would say nothing.

## Waiting for the checker

The checker drops nothing, so producers wait when it lags. Two forms of that were wrong.

- Writers waited inside their section when their event ring was full, and the tracker rightly named them. They now wait
  for room first.
- Readers polled for room every 16 ms at most. With 16,384 of them that is a million wakes a second, at about 24 µs
  each. The nap now grows with the readers on a core.

## What the tracker seam costs

Only the loop of read sections is compiled for each tracker. Drawing packets, the lookup and the check are the same
object code for all of them, so a peer cannot lose through different inlining. One virtual call and one look at the
launcher's orders are spread over 256 reads. In a profile of 12 busy readers on 1 GB, the lookup took 18.4 parts, drawing
packets 1.6, the check 0.7 and the loop 0.4.

With `--paired`, unsynchronised readers could stay busy and silent, which is safe but holds every free for half the
run, or go idle, which lets them read freed blocks. They go idle: the lookup tolerates that, their findings are dropped,
and retire-to-free stays meaningful in the same run.

## What the fault workload found in the heap

One seed in three named 2,000 sleeping readers, and used 6.7 GB for a 1 GB table. Kernel stacks showed them in
`MADV_COLLAPSE`, called from an allocation inside a section while the backlog behind a stall made the heap grow. With
that gone, they queued on the inode lock in `fallocate`. Neither shows unless many readers also write, which is why
`reader_replace_fraction` is in every fault workload.

## What 16,384 busy processors found

With 585 threads on each core, hundreds of runnable readers were named, and the median free took 3.6 s. A request to
hurry lasted 3 ms, less than one round of yields, so most of the round ignored it and took whole turns. Letting it last
30 to 1,000 ms cut 560 reports to between 0 and 66, nearly all in the first second, before new readers had learnt that
their core was shared. The library now keeps a hurry for a whole round and tries a yield soon after going busy.
`workloads/many-processors.toml` is that run.

## The schedule at the edge of a fault

Of 184 random workloads with up to eight overlapping faults, one failed, at 10 replacements a second: one fell due
0.3 ms before a fault, and was counted as scheduled outside the fault but accepted inside it. What is due in the last
25 ms before a fault and is not yet accepted now belongs to the fault.
