# Avoiding preemption inside sections

## The problem

With 146 threads a core, one reader preempted in a section holds every free for a scheduler round. The research note
gives the cure as a 150 to 500 µs yield timer, a 100 ms slice and a hurry flag. Making that safe as a library default took
six attempts.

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
| 4 ms turns, 100 ms slice, hurry (chosen) | 6.4, 7.0 µs | 590, 205 µs |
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

## What limits it

A reader's report is one miss to read the number and one to write the seat, 50,000 times a second: about 1.7% of reads on own
cores. Prefetching the seat for writing overlaps the two (0.983 against 0.980 without; within noise). Starting at most one
grace period in 30 µs gave 0.987, and raised p50 from 4 to 18 µs, so we did not.

With no housekeeping cores, the writer waits for the scheduler, and p99 is milliseconds. Under `--paired`, unsynchronised
readers ignore hurries, so latency from a paired run means nothing.

## Targets missed against the peers

- **p99 against a peer that yields.** Once readers yield and the writer polls, p99 is the length of the longest pause that
  the hypervisor or an interrupt deals any of 28 readers. No tracker may skip that reader, so all come out alike. Being 50
  times below the best `yield` peer would need about 1 µs, less than one section.
- **Half the CPU of the best `tuned` peer.** About 0.25 cores is the writers polling, 0.04 the housekeepers, and the rest
  readers' reports. The swap's own cache misses and readers' slow paths are charged to us and not to the peers. Waiting 5 µs
  before the first poll gave 0.38 against 0.44, in one run.
- **Writers' schedule on shared cores.** They run 12 to 14 ms late at p99, against 0.24 ms with DPDK. The likely cause is that
  its readers' much shorter turns hand over more of the core; see the ratio above. We did not profile it.
- **Reads of 64 KiB objects,** 542 against 776 million a second in one run. Not investigated.

## Open: turns are not fair

In one benchmark run the fault injector's chosen reader did not get its core for 10 s, and the run failed. It was not rerun. We
first blamed hurries, which cost a thread its turn. A test of 4,096 threads on 28 cores, 5 s, one run each, says otherwise:

| Longest wait of each thread for its core | Median | p90 | Max |
|---|---|---|---|
| The default: 4 ms turns, 100 ms slice | 1.5 s | 3.8 s | the whole run |
| The same with almost no hurries | 1.0 s | 3.6 s | the whole run |
| 20 ms slice | 1.1 s | 2.0 s | the whole run |
| `Sharing::yield`: 0.5 ms turns, default slice | 0.25 s | 0.5 s | 1.1 s |
| `Sharing::never_yield` | 0.6 s | 0.7 s | 1.2 s |

So it is the long slice. Threads that went busy first got up to 60 turns while the last got 4. We have not found the mechanism;
a guess is that what a yield gives up is scaled by a weight that falls as more threads become runnable. The waiting thread is
outside any section and holds nothing up. `Sharing::yield` is fair, but starved writers that shared the readers' cores, so the
default stands until a queue of turns for each core is built and measured.
