# What a report costs when one thread carries 171 processors

**Problem.** In `wide.toml`, reads were 90% of the unsynchronised rate, for gracetree and DPDK alike, against an aim of 97%. A sweep of
171 lookups takes longer than the gap between replacements, so every safe point has a report to make. A lookup takes 310 to 500 ns, so
3% is 9 to 15 ns a report.

## Profile

`perf record` of the readers' cores: four threads, a 2 GB table, EPYC family 26, no hardware counters. Other programs ran on other cores.

| Part | At first, ns a lookup | Now | Why |
|---|---|---|---|
| The report | 16 | 13 to 16 | 84 to 92% of its samples are on the exchange. It is the same with one thread, so it is no transfer |
| Climbs | 8 | 5 to 6 | Half is loading and swapping the word above. A fifth was an `optional` that stalled on the stack, now gone |
| The runner's call, and the load of the number | 4 | 2 | Now one inlined loop |
| The runner's timing of slow paths | 4 | 2 | Now one call in 127, not 17 |

The floor, a bare tree, takes 15 to 17 ns for all four together, where gracetree takes 21 to 24.

## Roofline

An exchange and a load of a line in the first-level cache take 6.6 ns on family 26 and 2.5 on family 25; a store and a load take 1.1. A thread
also takes about five transfers a sweep, for the nodes that it shares with its neighbours and those above, at up to 250 ns each
across 24 cores. That is 10 to 14 ns a report with nothing else, so **97% is at the limit for any tree whose reporters learn that they were
last.** They need the fence: two neighbours that only store and load can each miss the other. DPDK has no fence, and instead loses 171 lines a sweep
to its scanner.

The stand-in overcharges. A real processor with 2 µs sections reports at one safe point in ten. It would pay one to three transfers
in each 20 µs, or 1 to 4%.

## Options

| Option | Fate |
|---|---|
| Skip the fence when the neighbour is on the same thread | Correct, and would remove most of the cost. Refused: only a benchmark has such neighbours |
| Store now, and look at the neighbours at the next safe point | Adds a section to every free, which here is a whole sweep |
| One processor of each leaf polls the others | The same, wherever a leaf spans two threads |
| [Gather](gathering.md) the leaves | The waiter reads 512 lines a poll: the single scanner |
| Start fewer grace periods | By estimate, reports in one sweep of three would reach 97% and double p99. It would be tuned to the stand-in |
| Prefetch the next processors' state in the runner | 13 ns before and after. Dropped |
| **Take the runner's own costs out, for every tracker** | Done |

The runner had two faults. One processor's fence waited for its thread-mates' loads and stores, which the unsynchronised mode
overlapped. And all 171 timed their slow path in the same sweep, which made one sweep in 17 about 17 µs longer, for gracetree alone. Mending
them is a change of method, not a gain in the product. With the `optional`, it gave these, in three rounds in turn on 32 quiet vCPUs
(family 25) with a 4 GB table:

| | Before (d3688a9) | After (ff0bf96) | DPDK, after |
|---|---|---|---|
| Day, reads against `none` | 0.892, 0.895, 0.894 | 0.912, 0.913, 0.916 | 0.885, 0.884, 0.887 |
| Day, p50 in µs | 88, 83, 71 | 77, 72, 67 | 85, 77, 79 |
| Day, p99 | 315, 170, 135 | 164, 139, 135 | 158, 143, 150 |
| Night, reads against `none` | 0.889, 0.893, 0.896 | 0.906, 0.912, 0.915 | 0.952, 0.949, 0.954 |
| Night, p50 | 13.7, 13.3, 10.8 | 12.9, 10.9, 11.5 | 20, 21, 20 |
| Night, p99 | 130, 83, 42 | 108, 62, 32 | 70, 51, 66 |

At night DPDK's readers lose less than ours. A thread then has 17 reports to make, and the transfers are nearly all of our cost. The runner
afterwards began to prefetch the number for carried processors, as it does for the others; docs/performance.md has the result.

Half of DPDK's p99 is out of reach here for any tracker: a sweep is 55 to 70 µs, and the floor's p99 is above half of DPDK's.

## The night

The aim was 96% at night, with retire-to-free no worse. Five ideas were built ([the patch](../experiments/wide_reports/variants.patch)) and run in turn on 32 vCPUs, three times, with a 2 GB table,
`--paired` and 1.8 s each. The hypervisor kept cores waiting for about 1.4% of the time, so p50 is rough. Each variant after the second includes that one.

| Variant | Reads against `none`, % | p50, µs |
|---|---|---|
| As it is | 89.4, 89.0, 89.0 | 11.5, 7.9, 7.5 |
| Threads register one at a time across processes, so that their places do not interleave | 89.9, 89.1, 88.5 | 11.8, 8.6, 9.2 |
| A reporter stores and looks, and fences only if it seems not to be last | 87.6, 87.3, 89.0 | 10.0, 9.5, 6.8 |
| It prefetches the two words above its leaf | 89.2, 90.1, 90.0 | 9.9, 11.1, 11.8 |
| Grace periods start 40 µs apart | 93.3, 92.3, 92.2 | 33, 42, 34 |
| Nobody climbs, and the waiter gathers up to 1,024 nodes | 92.0, 92.6, 92.8 | 15.5, 7.9, 14.8 |
| The floor | 91.6, 92.1, 91.7 | 10.1, 6.7, 9.3 |
| DPDK | 94.4, 94.6, 95.0 | 19.5, 18.9, 11.5 |

**None reaches 96%, and none was kept.** The two that gain three points pay for it in retire-to-free, and gathering also breaks the bound on what one thread may read.
In a profile, `Tree::climb` had 3.7 to 5.1% of all samples, the report 1.2 to 1.5 and the runner's loop 1.3. A thread makes 17 reports in each grace period, and most of them climb, since
nearly every leaf has one busy processor or none. A bare tree with perfect places stays under 93%, so what stops it is climbing itself. The guess that places interleave, and so cost transfers, was wrong or made no difference.

### Earlier fetches, and a bound on the fences

Two threads with 171 processors each show nearly the same loss: 92.0%, against the floor's 94.6 and DPDK's 97.4, in one run each on a busy machine. In a profile, a thread spent about 0.3 µs of each grace period on
loading words above its leaves, and 0.5 on exchanges and swaps. The aim allows 0.8 for everything. So [four more variants](../experiments/wide_reports/bounds.patch) took turns by phase there, twelve times in each of three runs.

| Variant | Median reads against `none`, % |
|---|---|
| As it is | 91.7, 90.1, 91.2 |
| A processor that has a report due fetches the word above its leaf a lookup early | 91.7, 91.8, 91.6 |
| And the next above | 91.7, 90.8, 91.7 |
| The report is a plain store, which is unsafe | 92.0, 91.0, 92.2 |
| And so is each step of the climb | 92.4, 91.0, 91.6 |

The quartiles were about a point to either side, and in three earlier runs the early fetches gained nothing. **Even a climb with no fence gains under a point,** so the profile presumably charges the fences for misses that remain without them. None was kept.
At 67db2728 the full load [had 91.5%](beside-the-peers.md), and DPDK 95.1. Nothing that a reporter does had changed since the 89% above, which came from another machine and a smaller table.

### With no grace periods

The last suspect was a fixed cost at each safe point. Two threads with 171 processors each kept 99.1 and 98.8% with no replacements, and DPDK 98.9. At 50,000 a second they kept 94.1 and 95.5%, the floor 95.2
and DPDK 98.3, on a busy machine. So the whole loss comes with grace periods, and a bare tree has it too. Nothing further was built.
