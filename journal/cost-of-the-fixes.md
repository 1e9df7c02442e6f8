# What the fixes of 0.5.0 cost

Release 0.4.0 (20f0a64) and 3efb297 ran in turn, three times each, on a quiet virtual machine with 32 AMD EPYC cores. No run is left out, and
each run of `gracetree run` held every promise.

`gracetree run harness/workloads/NAME.toml --check inline`, with 4,096 processors and the 12 GB table. Times are retire-to-free, in µs.

| Load | Figure | 0.4.0 | 3efb297 |
|---|---|---|---|
| `wide`, day | M reads/s | 75.8, 80.4, 88.4 | 81.1, 84.7, 83.3 |
| | p50 | 66.6, 64.0, 59.9 | 65.0, 64.0, 65.5 |
| | p99 | 512, 133, 154 | 287, 145, 135 |
| `wide`, expedited | p99 | 137, 137, 168 | 178, 209, 129 |
| `wide`, night | M reads/s | 82.1, 88.9, 92.4 | 88.2, 86.9, 96.2 |
| | p50 | 11.1, 10.6, 10.4 | 11.3, 10.9, 10.5 |
| | p99 | 44.5, 51.7, 62.5 | 74.8, 94.2, 58.4 |
| `wide`, packed night | p99 | 63.5, 84.0, 75.8 | 72.7, 73.7, 68.6 |
| `day` | M reads/s | 422, 423, 403 | 413, 443, 419 |
| | p50 | 7.1, 6.5, 6.0 | 6.3, 7.6, 5.9 |
| | p99 | 467, 65, 125 | 120, 65, 58 |
| `night` | M reads/s | 412, 432, 431 | 412, 451, 438 |
| | p50 | 6.4, 7.6, 7.0 | 6.5, 6.8, 5.8 |
| | p99 | 328, 87, 130 | 111, 79, 85 |

`classifier-bench`, at skew 0.99, and `gracetree-bench-compat`:

| Figure | 0.4.0 | 3efb297 |
|---|---|---|
| M lookups/s on 12 GB, bursts of 32 | 494, 473, 467 | 455, 474, 521 |
| The same, bursts of 256 | 598, 548, 562 | 565, 562, 611 |
| With no tuple skipped, bursts of 32 | 241, 239, 239 | 224, 244, 263 |
| The same, bursts of 256 | 234, 219, 232 | 213, 234, 249 |
| fw1_10k compiled, on one core | 39.7, 40.5, 40.5 | 39.0, 39.5, 39.3 |
| ns to apply a new action | 286, 345, 327 | 353, 319, 316 |
| The same, half with a new match | 435, 634, 468 | 503, 468, 470 |
| ns for a section: C, safe point | 1.40, 1.40, 1.39 | 1.94, 1.52, 1.54 |
| C, lock | 3.55, 3.56, 3.54 | 3.54, 3.52, 3.64 |
| `rcu.hpp` | 3.76, 3.78, 3.74 | 5.08, 5.09, 5.11 |
| liburcu's qsbr | 1.94, 1.92, 1.91 | 2.07, 2.03, 2.04 |
| liburcu's memb | 6.32, 6.37, 6.32 | 7.52, 7.42, 7.42 |

The clear costs are 1.3 ns on a region of `rcu.hpp` and 1.1 ns on liburcu's lock, for the [mark](default-domain-threads.md); 0.1 ns on a safe point,
which looks for a lost interrupt exit; and 3% of a compiled lookup. The median p99 of `wide` rose at night, from 52 to 75 µs, and with expedited requests,
from 137 to 178. Both lie outside 0.4.0's three runs, but p99 varies severalfold here, and the cause was not sought. Nothing across hosts was timed.

Each bug's file gives its cost in availability. The largest are that a reboot needs a firmware UUID, that `rules list` needs a root, and that a
load waits for two coordinators to build it.

## Through the agent

`main_job.py --count 43000000 --hosts 1 --readers 4096 --rate 50000`, in turn, on the same kind of machine. No run had a wrong answer.

| Figure | 0.4.0 | 1021e1b |
|---|---|---|
| Seconds for the first load | 16.3, 10.7, 10.8 | 10.2, 10.6, 11.0 |
| Replacements a second | 49,945, 49,441, 49,889 | 49,904, 49,953, 49,958 |
| The latest verdict, in seconds after its change was due | 2.96, 1.25, 0.89 | 5.75, 1.67, 1.85 |
| Seconds for the whole job | 172, 150, 133 | 153, 142, 144 |

The latest verdict came later in each pair. The cause was not sought.

## With the later fixes

Release 0.4.0 and 46f90e7, in turn, three times each, on the same kind of machine. No run is left out, and none broke a promise or gave a wrong answer.
The main job is `main_job.py --count 500000 --hosts 2 --readers 8 --rate 50000 --seconds 4`.

| Figure | 0.4.0 | 46f90e7 |
|---|---|---|
| `day`: M reads/s | 392, 394, 411 | 372, 387, 457 |
| `day`: p50, µs | 6.8, 6.3, 6.1 | 6.9, 6.9, 5.8 |
| `day`: p99, µs | 467, 231, 98 | 590, 76, 82 |
| ns for a section: C, safe point | 1.44, 1.44, 1.43 | 1.55, 1.54, 1.79 |
| C, lock | 3.70, 3.58, 3.58 | 3.53, 4.54, 4.20 |
| `rcu.hpp` | 4.72, 3.74, 3.90 | 5.10, 5.80, 5.83 |
| liburcu's qsbr | 1.91, 1.89, 1.89 | 2.22, 2.51, 2.41 |
| liburcu's memb | 6.38, 6.34, 6.34 | 7.47, 7.40, 7.86 |
| ns for a qsbr thread to go offline and online, in a loop of 2 million | 236, 212, 202 | 1,321, 1,225, 1,181 |
| Main job: replacements a second | 49,938, 49,914, 49,945 | 49,897, 49,917, 49,929 |
| Main job: the latest verdict, in seconds after its change was due | 0.04, 0.07, 0.04 | 0.10, 0.03, 0.04 |
| Main job: M packets forwarded on both hosts | 1,633, 1,468, 1,711 | 1,322, 1,338, 1,640 |

The new clear cost is 1 µs for going offline and online, since a qsbr thread [blocks signals](bugs/qsbr-handler-reads-freed-in-a-pause.md) for each.
The main job forwarded 4 to 19% fewer packets in each pair. The cause was not sought.

## With the fixes of a table's locks, kept versions and killed loads

Release 0.4.0 and 1f2af35, in turn, three times each, on the same kind of machine. No run is left out, and none gave a wrong answer. `classifier-bench` had 1 GB at skew 0.99,
with 8 threads for `writers` and 4 for `replicas`. The main job is the one above. The machine was noisier than before: 0.4.0's own figures vary by up to 80%.

| Figure | 0.4.0 | 1f2af35 |
|---|---|---|
| M replacements a second in a table of your own, singly: one writer | 1.78, 0.97, 1.07 | 1.37, 1.07, 1.16 |
| Four writers | 6.20, 4.46, 4.85 | 4.99, 3.66, 4.25 |
| In clumps: one writer | 2.19, 1.41, 1.78 | 1.54, 1.22, 1.47 |
| Four writers | 7.30, 5.30, 5.45 | 5.46, 4.65, 4.80 |
| M insertions and erasures a second: one writer | 0.80, 0.58, 0.69 | 0.85, 0.60, 0.59 |
| Four writers | 0.37, 0.32, 0.33 | 0.42, 0.32, 0.34 |
| ns to apply a new action | 317, 524, 380 | 353, 423, 487 |
| The same, half with a new match | 462, 845, 547 | 567, 594, 597 |
| ns for a section of liburcu's qsbr | 1.99, 1.99, 1.91 | 2.59, 2.88, 2.94 |
| Main job: replacements a second | 49,933, 49,866, 49,889 | 49,882, 49,885, 49,905 |
| Main job: the latest verdict, in seconds after its change was due | 0.05, 0.06, 0.04 | 0.06, 0.04, 0.04 |
| Main job: M packets forwarded on both hosts before the race | 1,750, 1,149, 1,228 | 1,494, 1,231, 1,261 |

Replacements by four writers, and those in clumps, were 12 to 30% slower in every pair. A qsbr section costs about 0.5 ns more than at 46f90e7, since its lock tests a flag.

A tester timed [the hold at a load's switch](bugs/killed-load-overwrites-later-edit.md) with the loader's link saturated at about 1.2 Mbit/s, on a shared machine. The longest wait of an edit
through another host rose from 1.6 to 3.0 s to between 3.0 and 4.7 s. Of 16 loads 3 were aborted, against 7 of 18 before.

## The main job at full size, and every interface

Release 0.4.0 and 439955f, in turn, three times each, on the same kind of machine. No run is left out. Every program exited with 0, and no answer was wrong.
In the second run of 439955f the cores waited 100 s in all for the machine's host, against 10 to 33 s in the others.

`main_job.py --count 43000000 --hosts 1 --readers 4096 --rate 50000`. The first load's own time was lost, since only the end of each output was kept.
The first two rows are worked out from the stream's end, count and rate.

| Figure | 0.4.0 | 439955f |
|---|---|---|
| Seconds to generate the rules, load them and start the readers | 33, 27, 27 | 26, 30, 25 |
| Seconds of streaming: the racing loads, and 2 more | 69, 47, 43 | 53, 64, 62 |
| Replacements a second | 49,956, 49,698, 49,944 | 49,949, 49,957, 49,960 |
| The latest verdict, in seconds after its change was due | 3.88, 0.48, 0.75 | 1.79, 2.68, 0.89 |
| Seconds from the stream's end until the readers have ended | 1.2, 1.3, 1.2 | 3.6, 3.5, 3.5 |
| Seconds for `down` | 2.1, 1.8, 0.6 | 4.1, 3.4, 3.9 |
| Seconds for `up` after it | 12.2, 11.7, 11.2 | 5.1, 4.9, 5.5 |
| Seconds for the whole job | 163, 141, 130 | 141, 157, 150 |

`classifier-bench --gigabytes 1 --skews 0.99`, with `--threads 8 writers`, `--threads 4 replicas` and `--rounds 3 --seconds 0.2 lookups`:

| Figure | 0.4.0 | 439955f |
|---|---|---|
| M replacements a second, singly: one writer | 1.76, 1.45, 1.20 | 1.30, 1.46, 1.37 |
| Four writers | 6.01, 5.13, 5.43 | 4.47, 4.67, 4.71 |
| In clumps: one writer | 2.12, 1.81, 1.62 | 1.47, 1.61, 1.59 |
| Four writers | 8.02, 6.12, 6.18 | 4.72, 4.89, 5.91 |
| M insertions and erasures a second: one writer | 0.76, 0.62, 0.57 | 0.57, 0.54, 0.74 |
| Four writers | 0.36, 0.32, 0.38 | 0.33, 0.35, 0.34 |
| ns to apply a new action | 313, 413, 445 | 347, 423, 381 |
| The same, half with a new match | 432, 540, 581 | 548, 601, 516 |
| M lookups/s, bursts of 32 | 744, 632, 576 | 606, 583, 624 |
| The same, bursts of 256 | 962, 744, 725 | 734, 662, 727 |
| With no tuple skipped, bursts of 32 | 357, 306, 304 | 319, 275, 326 |
| The same, bursts of 256 | 309, 271, 274 | 274, 238, 298 |
| The bare floor of the first row of lookups | 1,562, 1,390, 1,292 | 1,382, 1,319, 1,378 |

`gracetree-bench-compat`, by [the manual's method](earlier-figures.md#each-interface-beside-liburcu), in ns unless marked:

| Figure | Interface | 0.4.0 | 439955f |
|---|---|---|---|
| Section | qsbr | 1.92, 1.91, 2.13 | 2.58, 2.54, 2.60 |
| | memb | 6.46, 6.34, 6.79 | 7.44, 7.40, 7.39 |
| | C, safe points | 1.44, 1.41, 1.92 | 1.76, 1.56, 1.57 |
| | C, locks | 4.31, 4.52, 3.65 | 3.57, 3.53, 3.83 |
| | `rcu.hpp` | 4.33, 3.94, 3.81 | 5.08, 5.07, 5.19 |
| Replace, no readers | qsbr | 181, 292, 94 | 89, 223, 200 |
| | memb | 74, 89, 220 | 168, 269, 162 |
| | C, safe points | 85, 80, 83 | 92, 94, 90 |
| | C, locks | 103, 103, 169 | 110, 131, 106 |
| | `rcu.hpp` | 395, 139, 360 | 171, 455, 250 |
| Replace, 8 readers | qsbr | 580, 577, 575 | 638, 620, 605 |
| | memb | 490, 595, 630 | 587, 637, 567 |
| | C, safe points | 566, 572, 537 | 659, 618, 484 |
| | C, locks | 483, 566, 509 | 502, 528, 654 |
| | `rcu.hpp` | 506, 701, 622 | 670, 726, 746 |
| Synchronize, no readers | qsbr | 240, 245, 246 | 1,905, 1,379, 1,307 |
| | memb | 48, 49, 52 | 106, 66, 65 |
| | C, safe points | 216, 238, 222 | 333, 207, 270 |
| | C, locks | 44, 45, 45 | 42, 37, 37 |
| | `rcu.hpp` | 38, 39, 40 | 59, 78, 51 |
| Synchronize, 8 readers | qsbr | 1,408, 1,595, 1,622 | 2,631, 3,236, 2,412 |
| | memb | 1,253, 1,104, 1,122 | 1,171, 1,161, 1,313 |
| | C, safe points | 1,505, 1,405, 1,574 | 1,315, 1,462, 1,793 |
| | C, locks | 972, 1,117, 847 | 1,038, 1,173, 1,177 |
| | `rcu.hpp` | 1,073, 1,087, 1,076 | 1,345, 1,158, 1,243 |
| Replace by `defer_rcu` | qsbr | 474, 151, 158 | 480, 164, 385 |
| | memb | 128, 162, 168 | 412, 420, 481 |
| One callback, then `rcu_barrier` (µs) | qsbr | 78, 83, 82 | 100, 91, 84 |
| | memb | 68, 86, 77 | 104, 89, 90 |
| Register again, and unregister | qsbr | 212, 203, 208 | 1,258, 1,271, 1,262 |
| | memb | 7.99, 7.93, 8.63 | 20, 25, 21 |
| Offline and online | qsbr | 205, 250, 213 | 1,271, 1,388, 1,242 |

With qsbr, registering and synchronizing each cost about 1.1 µs more, as going offline and online does. With memb, registering costs 13 ns more. Its `defer_rcu` took 2.6 times
as long, though 34f89dc gave 441 ns too. Synchronizing with no readers costs about 20 ns more with memb and `rcu.hpp`. Four writers' replacements were 4 to 41% slower in every pair.
Ending 4,096 readers and `down` each take 2 s longer, and `up` 6 s less. The racing loads took longer in two pairs of three. The causes were not sought.
