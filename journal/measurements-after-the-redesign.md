# Measurements after the redesign

**Problem.** The new path, the editable forest and lingering were each timed by their authors, mostly on a busy machine. These runs time them together against release 0.5.0 (77715f5).

Each set had a fresh virtual machine with 32 AMD EPYC cores that ran nothing else. The two releases took turns three times, with default settings and no warm-up. Every run is listed, in order,
and no answer was wrong. *Waited* is the sum of the seconds for which the hypervisor kept a run's cores waiting.

## The table that is not on disk

`gracetree run FILE --check inline --json --seed N` at 2c978c1, with a new seed each time. Every table was 12 GB. Phases of 10 s were cut to 5, and the others to 2.
Cores waited 8.4, 0.25 and 0.11 s for 0.5.0, and 0.86, 0.15 and 0.09 for the new code. Pairs are p50 / p99 from retire to free, in µs.

| Load | 0.5.0 | New | M reads/s, 0.5.0 | New |
|---|---|---|---|---|
| `wide.toml`, day | 95 / 565, 83 / 174, 73 / 147 | 84 / 178, 81 / 160, 77 / 158 | 51.6, 60.7, 69.2 | 56.9, 63.8, 65.4 |
| Expedited | 96 / 1,327, 82 / 238, 72 / 139 | 83 / 162, 82 / 182, 78 / 156 | 50.5, 59.4, 68.8 | 58.5, 62.3, 65.9 |
| Night | 15.6 / 459, 13.4 / 83, 11.3 / 65 | 13.8 / 84, 13.1 / 64, 11.6 / 53 | 52.5, 61.6, 72.6 | 57.8, 64.1, 71.4 |
| Packed night | 63 / 121, 63 / 116, 53 / 104 | 63 / 133, 62 / 109, 53 / 96 | 6.5, 6.5, 8.3 | 7.1, 7.7, 8.7 |
| `day.toml` | 8.1 / 4,850, 7.2 / 113, 6.3 / 51 | 6.7 / 75, 6.5 / 58, 5.8 / 70 | 358, 404, 450 | 406, 416, 452 |
| `night.toml` | 7.3 / 770, 6.1 / 89, 6.0 / 86 | 6.9 / 223, 7.0 / 87, 6.9 / 79 | 360, 403, 475 | 383, 441, 466 |

The machine grew a third faster during the set, which favours whichever ran second, so no gain is claimed. It could also hide the 3% that [`wide.toml`'s reads had lost](lingering.md).
The night's p99 is level again. **Its p50 is still 0.8 µs worse,** and the cause was not found.

The roofline of `wide.toml` is a thread's pass over its 171 sections, which is 64 µs at 64 million reads a second. The day's median is 1.26 passes.

## The durable job

At 82f2154, `gracetree up --heap 32GB --max-processors 8192` served 43 million generated rules of 256 bytes on six cores, and 4,096 readers had the other 26. The driver and its floor are
[as before](path-of-a-change.md#results), outside this repository. Arrivals are Poisson, keys are Zipf, and steady phases last 4 s. The rows marked * are from `gracetree-bench-writers`
`watch`, `waiting`, `flushes` and `pulses`. Pairs are p50 / p99 in ms, from when a change was due until it was in force. **No run of this set was fully quiet.**

| | 0.5.0 | New | Floor |
|---|---|---|---|
| Waited | 42, 8.1, 5.5 | 5.7, 68, 9.9 | Within the new code's runs |
| 50,000 a second | 6.3 / 13.8, 5.6 / 12.5, 5.6 / 12.7 | 2.2 / 9.3, 4.4 / 15, 1.5 / 6.0 | 0.54 / 2.1, 0.52 / 3.7, 0.50 / 2.9 |
| * Coordinator + host, % of a core | 36 + 23, 34 + 20, 35 + 20 | 54 + 48, 46 + 41, 57 + 52 | |
| * p99 from the agent until freed, under | 17, 8.4, 17 | 8.4, 17, 8.4 | |
| M reads/s | 492, 513, 516 | 512, 475, 507 | 538, 502, 521 |
| As % of no writer, for 1.5 s before and after | 100.8, 97.8, 98.0 | 97.3, 96.7, 97.1 | |
| 200 a second | 5.6 / 22, 4.0 / 10.0, 4.0 / 9.8 | 1.7 / 7.9, 1.6 / 9.4, 1.6 / 6.5 | 0.66 / 1.2, 0.65 / 3.9, 0.60 / 1.1 |
| * Coordinator + host | 24 + 11, 22 + 9, 22 + 9 | 14 + 10, 13 + 10, 14 + 10 | |
| * p99 until freed, under | 34, 8.4, 8.4 | 8.4, 8.4, 8.4 | |
| 50,000 a second through `rules load --wait` and 8 s more | 24 / 439, 11 / 113, 11 / 125 | 1.6 / 11.3, 7.0 / 28, 2.0 / 12.0 | |
| The longest wait | 668, 209, 227 | 104, 90, 113 | |
| Seconds of that reload | 46, 26, 27 | 32, 37, 33 | |
| Most shared memory, sampled twice a second, GB | 51.5, 51.5, 51.5 | 30.07, 30.07, 30.07 | |
| Still in use after the next row's flood | 50.7, 50.7, 50.6 | 29.0, 29.2, 28.8 | |
| Thousands a second taken, of 1,500 for 3 s after the reload | 351, 457, 442 | 769, 707, 694 | |
| Their p99 | 1,928, 1,928, 1,967 | 902, 1,217, 140 | |
| * One writer that waits, a second | 242, 242, 245 | 970, 386, 1,002 | |
| * Bare flushes, a second | 3,258, 3,139, 3,453 | 3,371, 1,883, 2,906 | |
| * Pulses of 200,000 a second | 13 / 29, 12 / 21, 12 / 21 | 7.4 / 23, 21 / 50, 7.2 / 21 | |
| `up --hosts 4`, a million rules and 8 readers, 50,000 a second for 2 s | 7.7 / 13.0, 7.3 / 12.2, 6.6 / 11.3 | 5.3 / 9.4, 6.1 / 10.4, 6.2 / 11.3 | `gracetree-bench-etcd commit`: 1.5 / 3.3, 1.8 / 4.5, 1.7 / 3.6 |
| The same at 200 a second | 5.1 / 11.3, 4.8 / 9.1, 4.5 / 9.3 | 3.3 / 7.1, 4.0 / 8.9, 3.8 / 7.0 | |

Reads are at their aim of 97%, within the noise, and memory is 0.2% over its aim of 30 GB. **Every aim for time or rate is missed:**

| Aim | Median |
|---|---|
| Twice the floor, where [this design's roofline](path-of-a-change.md#the-roofline) is 1.5 times | At p50, 4.2 times at 50,000 a second and 2.4 at 200 |
| In a reload, p99 of 10 ms and none over 50 | 12 and 104. The reload takes a fifth longer than in 0.5.0, since it [leaves cores alone](bulk-work-yields.md) |
| 1.5 million a second, where [the appliers' roofline](highest-durable-rate.md) was 0.84 to 1.3 | 707,000. This commit lacks that entry's gains |
| A waiting writer at half the rate of bare flushes | 29% |
| Pulses with p99 under 10 ms | 23. This commit lacks [the limit on replanning](classifier-forest.md#trees-that-gain-little) |
| With four hosts, 1.5 commits and 0.5 ms, which is 3.0 ms | 6.1 at 50,000 a second, and 3.8 at 200 |

## Lookups under changes

These are millions of lookups a second on one core at b68ba5e, in bursts of 32 with uniform traffic, under 50,000 changes a second of which half alter a match. The table is the program's own.
The driver is outside this repository; `classifier-bench rule-sets` has a like load. It makes 200,000 changes first, takes the median of three rounds of 0.4 s, checks every answer's seal, and compares a sample with a linear scan.
**The eight sets ran at once,** on four cores each, so they shared caches and memory. Cores waited at most 0.03 s for 0.5.0, and 0.25, 4.8 and 3.8 for the new code with the sweep that followed it.

| Set | 0.5.0 | New | Ratio of medians | Aim | New, with no changes | Seconds to load, 0.5.0 → new |
|---|---|---|---|---|---|---|
| ipc1_10k | 8.4, 7.5, 7.5 | 22.6, 13.4, 20.4 | 2.7 | 2 | 28.3, 16.0, 24.5 | 0.03 → 0.03 |
| acl1_100k | 5.6, 6.9, 5.9 | 15.3, 9.7, 14.3 | **2.4** | 3 | 19.3, 11.1, 19.1 | 0.04 → 0.13 |
| acl2_100k | 1.3, 1.8, 2.1 | 7.2, 5.0, 5.5 | 3.0 | 3 | 7.7, 6.1, 7.2 | 0.05 → 0.28 |
| fw1_100k | 4.0, 3.7, 3.9 | 17.1, 9.3, 14.5 | 3.7 | 3 | 19.0, 8.6, 16.1 | 0.04 → 0.19 |
| fw1_1m | 0.56, 0.49, 0.51 | 5.2, 5.0, 5.1 | 10 | 3 | 5.3, 5.0, 5.4 | 0.29 → 1.45 |
| ipc1_1m | 2.3, 2.1, 2.4 | 8.9, 8.2, 8.5 | **3.7** | 4 | 8.8, 8.3, 8.8 | 0.28 → 1.43 |
| A million rules of security groups | 2.0, 1.8, 2.0 | 10.7, 8.9, 9.8 | **4.96** | 5 | 11.4, 10.0, 10.4 | 0.38 → 1.40 |
| A block list of a million | 9.8, 7.2, 10.2 | 7.3, 5.3, 8.7 | **0.75** | 2 | 7.7, 6.5, 8.9 | 0.32 → 0.38 |

**The block list was slower than in 0.5.0 in every round,** with no changes too, where 0.5.0 had 11.6, 8.1 and 11.2. That contradicts the single run on which it [was left to hashing](classifier-forest.md#misses),
which had made ten times as many changes first. Run by itself on a busy machine, twice in turn, f50666e was level: 16.2 and 13.3, against 15.1 and 14.5. Its slower run had eight tuples, and the other three had seven.
So the loss may come from its seven neighbours, whose trees use more of the shared cache, or from the count of tuples. Neither is shown.

The first three sets keep only 80 to 83% of their rate under changes, against an aim of 90.
The [roofline](classifier-forest.md) for a million rules is 10 to 20 million.

## The sweep

`bench/scripts/sweep OLD NEW --seed N --draws 3` ran once after each of those runs. Each figure is the new cost over the old, from medians of three rounds. The answers agreed.

| Seed | Draw | Load | Apply | Lookup | List |
|---|---|---|---|---|---|
| 10692 | A block list of 300,000, with inserts from four writers | 0.74 | 1.18 | 1.14 | 1.19 |
| 16998 | 300,000 ranges, with inserts from four writers | **2.63** | **1.79** | 0.77 | **1.15** |
| 7240 | A block list of 300,000, with new matches | 0.93 | 0.85 | 1.05 | 1.07 |
| 7242 | 30,000 ranges, with new actions | 0.53 | 0.89 | 1.59 | 1.00 |

| Seed | Draw | A read | p50 | p99 |
|---|---|---|---|---|
| 16999 | 256 readers that write | 1.04 | 1.08 | 0.95 |
| 7241 | 256 readers, half idle, and 200,000 changes a second | 1.05 | 0.91 | 0.97 |

The sweep marked only the bold figures; in the others over 1.1, the old and new rounds overlap. The load's extra 1.2 µs a rule and the stream's extra 1.3 µs an edit fit the cost of building and editing a forest, which 0.5.0
did not have at that size. Neither was profiled, and the list's 22 ms are unexplained. A limit of 50 s on each sweep cut off seeds 10693 and 17000, and 10694 never began.

Three draws ran again on four busy cores, with a build from before f50666e. Seed 10693, with two hosts, finished at 0.37 to 0.68 in one round. The lookups of 7242 were at 0.87 in five rounds, and its list at 1.13.
Seed 17000, with 300,000 ranges, loaded at 1.33 and applied at 1.72 in one round, so that slowdown repeats.
