# Avoiding preemption inside sections

## The problem

With 146 threads a core, one reader preempted in a section holds every free for a scheduler round. The research note
gives the cure as a 150 to 500 µs yield timer, a 100 ms slice and a hurry flag. Making that safe as a library default took
six attempts, and making it fair a seventh. [ticks.md](ticks.md) takes up the pauses that remain.

All figures are `gracetree-bench --check inline` on a 1 GB table, 3 s, 32 EPYC vCPUs on a shared host, one run a cell
unless two are shown. The hypervisor moves p99 between 60 µs and 3.5 ms for one and the same setting, so only differences
of that size mean anything.

## Options

| Readers in the day | Retire-to-free p50 | p99 |
|---|---|---|
| Never yield | 830-850 ms | 1,050-1,070 ms |
| Hurry only, no timer (first version of hurry) | 56 ms | 104 ms |
| 0.5 ms turns, default slice, hurry | 6.5, 6.7, 7.0 µs | 58, 4,653, 1,229 µs |
| 0.5 ms turns, 100 ms slice, hurry | 6.3, 6.9 µs | 60, 3,506 µs |
| 4 ms turns, 100 ms slice, hurry (first choice) | 6.4, 7.0 µs | 590, 205 µs |
| 8 ms turns, 100 ms slice, hurry | 6.8, 6.8 µs | 299, 195 µs |

On a quiet machine the last four cannot be told apart. They differ when something else wants the cores, because in this
scheduler a yield gives up the whole rest of the slice:

| Turn, slice | Night beside 28 spinning processes: reads | Day with no housekeeping cores: p99; writer late p99 |
|---|---|---|
| 0.5 ms, 100 ms | 49 M/s (alone: 373) | 2.4 ms; 2.4 ms |
| 0.5 ms, default | 262 M/s (alone: 368) | 72 ms; 956 ms |
| 4 ms, 20 ms | 260 M/s (alone: 515) | 39 ms; 99 ms |
| 4 ms, 100 ms | 254 M/s (alone: 515) | 3.7, 3.7 ms; 3.7, 3.7 ms |
| 8 ms, 100 ms | 281 M/s (alone: 520-545) | 16 ms; 7.5 ms |

The ratio of slice to turn is the share that readers hand to everybody else. At 200, the research's setting, a compiler in
the background takes 87% of the reads. At 5, a writer that shares their cores starves. 25 serves both. The losing settings
remain as `Sharing::yield` and `Sharing::never_yield`.

## What failed

1. **A writer took the long slice.** It yielded on going busy for a hurry long past, counted as crowded, and then waited
   seconds for its core. Hurries became timestamps, and going busy never yields.
2. **A bound of four yields in a row,** meant against livelock. p99 was exactly one round (147 ms at 1 ms turns). We blamed the
   kernel, then the length of a round. A 30-line program with a plain flag recovered in under 1 ms, which cleared both.
   Hurries came faster than rounds, so every waiting thread had used up its four and took a whole turn.
3. **Giving the long slice only to threads that had finished a turn.** Night p99 sat at 3,080 µs in three runs of three: the
   third hurry. Newly busy threads still had the default slice. That cut everyone's protection to 2.8 ms, and their yields
   each gave up too little to let the preempted reader through. Now the slice is taken before the first yield.
4. **Hurries that expire after 3 ms.** With 585 threads a core a round takes longer, and hundreds of runnable readers were
   named as stalled. Hurries no longer expire for crowded threads, a thread tries one yield 300 µs after going busy, and turns
   shrink to keep a round under 800 ms.
5. **Guessing that switches were the read cost.** Paired reads in the day were 0.965, 0.962 and 0.972 at 4, 8 and 16 ms turns,
   and 0.936 to 0.954 when the host was noisy. The loss followed the noise: each time the hypervisor held a reader for 100 µs,
   its whole core did a needless round of yields. A hurry now names its seat, and is called off once that reader has run.
6. **One yield each.** We reasoned that a yield gives up a slice, so one round must bring the preempted reader to the front.
   On the 12 GB table the worst waits ended at 9, 18, 30, 58 and 65 ms, several of them just after a repeat of the hurry. We
   did not find out why a round is not enough. Threads now go on yielding until the late reader has run, for up to 3 ms.
   `day.toml`, 10 s, old and new in turn, with the seconds for which the virtual cores waited for the host's:

   | | p99 | Max | Waited |
   |---|---|---|---|
   | One yield each | 108 µs, 3.9 ms, 6.0 ms, 19 ms | 9.3, 18, 65, 53 ms | 0.1, 3, 12, 59 |
   | Until it has run | 56 µs, 72 µs, 2.8 ms, 9.6 ms | 0.9, 1.4, 12, 43 ms | 0.1, 0.1, 17, 45 |

## Unfair turns

With 4 ms turns and the long slice, a fault injector's chosen reader once did not get its core for 10 s. We blamed hurries, and
then weights that fall as threads arrive. Both were wrong. `/proc/PID/task/TID/sched` in mid-run showed equal weights, and
virtual times in clumps: most threads at 670 ms after 4 switches, some at 686 after 8, and a few at 770 after 28.

**A yield gives up the slice only if the thread is eligible,** that is, not ahead of the core's average. While threads are
bunched, a turn puts the runner ahead, so its yield costs it nothing and it keeps its early deadline. It runs again as soon as a
few others have yielded, up to 25 times. The same explains attempt 6 above, and why a reader that was preempted by a waking
thread was often passed over afterwards: it was not eligible either.

A thread is always eligible when it gets the core back, so it now yields a second time then. `experiment-turns`, 146 threads on
each of 12 cores, 4 ms turns, no hurries, two runs. About 1,130 wakes of another thread fall in each.

| Way | Worst wait for a turn, ms | Times preempted in a section |
|---|---|---|
| Left to the kernel | 1,120, 1,136 | 10,554, 10,528 |
| Ticks sat out, nothing else | 1,116, 1,116 | 173, 912 |
| 100 ms slice, one yield (the first choice) | 4,395, 4,422 | 861, 861 |
| Ticks, 20 ms slice, one yield | 3,024, 3,188 | 811, 866 |
| Ticks, 100 ms slice, one yield | 4,957, 4,947 | 867, 1,064 |
| Ticks, usual slice, two yields | 1,064, 1,068 | 228, 406 |
| Ticks, 20 ms slice, two yields | 1,196, 1,208 | 378, 423 |
| Ticks, 100 ms slice, two yields (chosen) | 1,172, 1,200 | 93, 69 |

The start matters. Threads that arrive a whole turn apart are never bunched, and every way does well. Threads that start at the
same instant with the long slice stay bunched: two yields are still fair, but 267 to 823 were preempted.

We also built the second row into the library, with no slice and no yield, since it leaves the kernel's sharing alone. Kernel
threads wake just after many ticks; each wake passed a reader over, and a round of 146 yields takes 1.5 to 2.5 ms. p99 was
1,540, 1,245 and 41 µs against DPDK's 33, 34 and 23. A futex queue of turns for each core was designed and not built: sleeping
threads are invisible to the kernel's load balancer, and a stopped holder idles its core.

### Hurries cost turns after all

The audit then saw 6 waits in 1,290 of two rounds, over its 2 s bound. A hurry ends when the late reader has run, so the threads
ahead of it have gone to the back and the rest have not. Shorter rounds would have hidden that, for 0.3% of the reads. Instead
the rest now yield once too, until the first thread to make way has the core again. With 146 threads a core that now and then
sleep in a section, so that hurries are frequent, each thread's longest wait in 14 s, two runs:

| | Median | p90 | Max |
|---|---|---|---|
| Stop when the late reader has run | 2.6, 2.8 s | 8.2, 7.4 s | 13.4, 12.8 s |
| Keep the order (chosen) | 1.24, 1.23 s | 1.27, 1.26 s | 1.31, 1.27 s |

## Writers among the readers

Writers ran 12 to 14 ms late at p99 with no housekeeping cores. A thread that never yields gets one slice's worth for each
round of the others, so its share is set by the round's length. Long turns everywhere starve it, and short turns everywhere cost
DPDK's tuned readers 9% of their reads. So a writer now marks the core that it is on, and only there are turns short.

| 1,168 readers on 12 cores, none reserved | p50 | p99 | Writer late p99 | Tracker cores | M reads/s |
|---|---|---|---|---|---|
| Short turns where wanted, housekeeper every 30 µs | 120 µs | 5.2 ms | 254 µs | 0.59 | 258 |
| The same, housekeeper every 400 µs among readers (chosen) | 229, 234 µs | 483, 483 µs | 242, 238 µs | 0.23 | 285, 291 |
| Tuned DPDK | 248 µs | 303 µs | 240 µs | 0.08 | 249 |

The runner's writers sleep 200 µs at a time there, which sets every p50. Our p99 is two sleeps and DPDK's one, and we use more CPU.

One mistake on the way: a new processor took its sections to last 1 ns, and so did not look at the clock for 4,096 of them. With
2,048 threads a core, 1,699 healthy readers were named as stalled. `sharing_test.cpp` now covers it.

## Hurries under a crowded hypervisor

When 10% of the virtual cores' time was stolen, paired reads by day fell to 0.935 to 0.950. Every pause over 8 ms hurried all
cores, in case the late reader had been moved. A paused core answers no hurry, so now that takes 70 ms unless a neighbour answers.

## What limits reads

Paired reads by day, 8 reader cores, in the order that the changes were made:

| | Reads against `none` |
|---|---|
| 4 ms turns | 0.962, 0.963 |
| 8 ms turns (chosen) | 0.972, 0.973, 0.972 |
| 16 ms turns | 0.976, 0.979, 0.975 |
| Own cores | 0.981, 0.983, 0.975, 0.981 |
| Own cores, the leaf's line fetched ahead (chosen) | 0.986, 0.986, 0.985, 0.985 |

A switch costs about 70 µs in cold caches. The control is harder than a plain program: its threads keep the 100 ms slice, so they
switch 25 times less often than unsynchronised threads would. 16 ms turns would make a round 2.3 s. The rest is one miss to read
the number and one to write the seat, 50,000 times a second. Starting at most one grace period in 30 µs gave 0.987, and raised p50
from 4 to 18 µs, so we did not.
