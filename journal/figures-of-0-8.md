# The final figures of 0.8.0

These are all the runs behind the last figures that were taken for [performance.md](../docs/performance.md). Release 0.7.0 (4456271c) and the new code ran in turn, three times each,
on a quiet machine with 32 virtual cores. Each cell lists the runs in order. No run was dropped, and no answer was wrong.

## The durable main job

The new code was f1a7e57c. [`served_job.cpp`](../experiments/durable_path) had 43 million rules of 256 bytes and 4,096 readers. Its phases were `0:1 0:3 50000:9 0:3 50000:13 200:5`, and then 50,000 a second during a full reload.
The floor ran after each run of the new code. The cores waited for the hypervisor for 2.9, 2.2 and 5.5 s in all, and for 6.4, 1.5 and 3.1 s under 0.7.0. Nothing was refused. Pairs are p50 / p99 in ms until in force.

| Phase | New | 0.7.0 | Floor |
|---|---|---|---|
| 50,000 a second for 9 s | 1.20 / 3.61, 1.30 / 4.88, 1.25 / 4.33 | 1.53 / 5.08, 1.30 / 3.14, 1.44 / 4.88 | 0.52 / 3.14, 0.47 / 1.98, 0.47 / 2.96 |
| For 13 s | 1.23 / 3.34, 1.18 / 3.20, 1.36 / 5.50 | 1.53 / 4.24, 1.36 / 3.54, 1.41 / 4.16 | 0.52 / 2.52, 0.51 / 2.90, 0.53 / 3.02 |
| 200 a second | 1.18 / 3.76, 1.16 / 3.76, 1.36 / 3.40 | 1.25 / 3.40, 1.13 / 3.99, 1.30 / 3.54 | 0.61 / 3.34, 0.67 / 1.72, 0.62 / 1.44 |
| The reload | 1.38 / 6.72, 1.44 / 6.85, 1.41 / 7.13 | 1.56 / 7.57, 1.47 / 5.28, 1.53 / 5.28 | |
| Its p99.9 | 68, 120, 61 | 20, 16, 12 | |
| Its longest change | 92, 138, 77 | 42, 25, 22 | |
| Its seconds | 27, 27, 27 | 41, 26, 26 | |
| Millions of reads a second, in the two phases of 3 s | 539 and 545, 577 and 545, 555 and 543 | 564 and 532, 582 and 533, 596 and 519 | 560 and 537, 630 and 613, 577 and 541 |
| In the two phases of 50,000 a second | 545 and 526, 520 and 544, 541 and 495 | 526 and 506, 543 and 524, 514 and 504 | 537 and 533, 613 and 567, 535 and 527 |
| GB of `/dev/shm` after the first load | 14.975, 14.977, 14.975 | 14.968 each time | |
| After the reload | 30.012, 30.017, 30.014 | 29.943 each time | |

In every reload the new code held some changes for about a tenth of a second, and 0.7.0 did not. That was [traced and fixed](slowdowns-since-0-7.md#a-reload) afterwards.

## The day with faults

The new code was c1327393. The command ran with `--hosts 6`, and then with `--hosts 100 --hosts-in-memory`:

```sh
bench/day/run PREFIX calm pause-leaf pause-top cut-top stall-reader restart-coords restart-hosts \
  kill-root kill-root+host pause-root slow-root-disk --fault-s 1.8 --load 25000
```

The cores waited for the hypervisor for 2.6, 3.2 and 2.5 s, and for 3.4, 1.2 and 22 s under 0.7.0. These are the worst times in ms with 6 hosts:

| Event | Readers | Wait | Readers in 0.7.0 | Wait in 0.7.0 |
|---|---|---|---|---|
| None | 15.4, 11.2, 15.1 | 16.8, 12.3, 16.2 | 14.3, 20.5, 17.7 | 17.4, 21.2, 18.8 |
| A leaf is paused | 13.8, 13.7, 14.7 | 57.3, 55.1, 56.9 | 28.6, 28.3, 30.0 | 1368, 1368, 1372 |
| A top relay is paused | 18.6, 15.1, 15.9 | 54.8, 53.3, 55.1 | 568, 569, 568 | 1370, 1385, 1379 |
| A top relay is cut off | 15.7, 14.4, 19.4 | 55.6, 53.6, 55.1 | 564, 566, 564 | 1379, 1376, 1380 |
| A reader stalls | 18.2, 11.7, 12.9 | 54.4, 54.9, 53.9 | 27.7, 28.4, 27.9 | 1261, 1267, 1262 |
| The coordinators restart in turn | 52.3, 71.8, 48.4 | 54.1, 73.6, 50.2 | 465, 485, 481 | 471, 488, 483 |
| Hosts restart in turn | 17.6, 42.6, 14.0 | 25.1, 45.7, 25.5 | 23.5, 29.7, 20.2 | 144, 136, 158 |
| The root is killed | 75.6, 64.9, 67.7 | 78.7, 68.2, 70.2 | 392, 399, 312 | 394, 402, 317 |
| The root and a top relay are killed | 66.0, 55.5, 86.0 | 111, 101, 131 | 419, 385, 392 | 1015, 981, 1013 |
| The root is paused | 542, 542, 554 | 543, 544, 556 | 560, 506, 561 | 562, 509, 562 |
| The root's flushes take 300 ms more | 259, 236, 264 | 283, 250, 283 | 1861, 1850, 1848 | 1874, 1862, 1861 |
| The whole day: p99 | 153, 140, 162 | 166, 148, 174 | 1248, 1274, 1227 | 1324, 1327, 1312 |
| The whole day: p99.9 | 492, 495, 506 | 497, 497, 510 | 1813, 1798, 1797 | 1825, 1808, 1808 |

And these are with 100:

| Event | Readers | Wait | Readers in 0.7.0 | Wait in 0.7.0 |
|---|---|---|---|---|
| None | 35.3, 62.2, 55.3 | 36.6, 63.3, 59.9 | 108, 85.2, 124 | 111, 107, 130 |
| A leaf is paused | 47.3, 47.5, 48.4 | 82.7, 88.4, 83.0 | 62.0, 61.5, 90.3 | 1386, 1395, 1391 |
| A top relay is paused | 63.8, 73.8, 109 | 78.7, 107, 98.5 | 585, 590, 591 | 1469, 1401, 1411 |
| A top relay is cut off | 49.2, 45.5, 47.2 | 70.8, 76.5, 72.7 | 571, 570, 574 | 1381, 1386, 1397 |
| A reader stalls | 38.4, 46.1, 35.4 | 75.7, 71.2, 72.0 | 82.2, 125, 124 | 1262, 1259, 1268 |
| The coordinators restart in turn | 82.9, 66.0, 66.9 | 94.1, 82.0, 84.3 | 482, 467, 485 | 516, 476, 495 |
| Hosts restart in turn | 47.6, 50.5, 50.7 | 72.5, 69.7, 72.6 | 101, 96.5, 232 | 205, 268, 280 |
| The root is killed | 110, 115, 85.0 | 122, 123, 91.8 | 349, 336, 434 | 367, 339, 450 |
| The root and a top relay are killed | 109, 138, 120 | 162, 182, 171 | 424, 437, 436 | 1033, 1040, 1053 |
| The root is paused | 533, 577, 489 | 540, 578, 520 | 495, 536, 548 | 588, 549, 557 |
| The root's flushes take 300 ms more | 575, 420, 521 | 701, 463, 578 | 1862, 2320, 1811 | 1875, 2330, 1819 |
| The whole day: p99 | 371, 308, 326 | 496, 386, 422 | 1291, 1328, 1185 | 1355, 1371, 1314 |
| The whole day: p99.9 | 521, 537, 462 | 641, 554, 527 | 1801, 1899, 1757 | 1815, 1906, 1761 |

| Other figures | 6 hosts | 6 hosts in 0.7.0 | 100 hosts | 100 hosts in 0.7.0 |
|---|---|---|---|---|
| The calm wait's p50 | 5.31, 4.54, 4.93 | 5.22, 5.96, 6.11 | 14.1, 15.2, 14.6 | 13.7, 14.6, 17.0 |
| Its p99 | 9.5, 8.1, 8.9 | 9.7, 10.7, 10.9 | 22, 28, 25 | 31, 57, 65 |
| Calm messages a second, in thousands | 16.2, 18.4, 17.0 | 15.5, 14.2, 13.9 | 34.5, 34.2, 34.5 | 30.6, 30.4, 29.7 |
| Seconds until the root left its slow disk | 1.1, 1.0, 1.1 | It stayed | 1.2, 1.0, 1.7 | It stayed |
| Thousands of changes refused meanwhile | None | 142, 146, 143 | None | 143, 124, 142 |

With 6 hosts, the runs had 5%, 30% and 22% more messages than the runs of 0.7.0 before them, and the medians differ by 20%. So the limit of a fifth more is not safely met there.

With 100 hosts and a paused root, 0, 9.6 and 15.2% of the waits left out a healthy host, and the third run refused 1,756 changes. That run also left one out of 1.4% of the waits when a top relay was paused,
and of 0.2% when the root and a relay were killed. The cause is not known. No other wait left out a healthy host.

`bench/day/run PREFIX kill-site --coordinators 5` kills the root and another coordinator. Its worst waits were 78, 69 and 64 ms, and nothing was refused.
The manual keeps the worse figure of [the operator's procedures](day-with-faults.md#the-operators-procedures), since the difference has not been explained.

## The map

This and the rest are at 84f1f58d, where the cores waited for under a second in each run. Lookups are in millions a second for each reader, with Zipf's keys.

| Table and keys | Single | In bursts | An insertion (ns) | The longest (ms) |
|---|---|---|---|---|
| gracetree, 1 million | 20.1, 21.1, 17.7 | 49.5, 48.7, 44.2 | 766, 834, 745 | 0.23, 0.23, 0.21 |
| `cds_lfht` | 7.3, 6.8, 6.9 | 7.3, 7.0, 6.1 | 488, 599, 596 | 0.21, 1.06, 0.29 |
| `rte_hash` | 9.2, 7.4, 8.1 | 26.6, 25.4, 25.2 | 204, 261, 247 | 0.43, 0.42, 0.29 |
| gracetree, 20 million | 8.0, 7.5, 12.0 | 34.2, 21.0, 36.1 | 1195, 1392, 1208 | 0.38, 0.56, 4.05 |
| `cds_lfht` | 5.2, 2.9, 5.2 | 6.2, 3.6, 4.8 | 855, 915, 763 | 4.18, 4.06, 1.17 |
| `rte_hash` | 5.5, 2.5, 5.1 | 16.5, 16.2, 16.7 | 322, 360, 307 | 0.45, 0.55, 0.31 |

## Pins

The command was `gracetree-bench-pins --benchmark_min_time=0.2 --benchmark_filter=take_and_release`. Times are nanoseconds of a thread's time.

| Pins of each thread, and which it releases | One thread | 24 threads |
|---|---|---|
| 1 | 23.6, 26.1, 23.5 | 36.7, 38.5, 39.9 |
| 1,000; the oldest | 28.6, 29.4, 29.0 | 88, 97, 98 |
| 1,000; any | 35.9, 39.0, 38.8 | 99, 104, 106 |
| 10,000; the oldest | 35.0, 58.7, 36.3 | 1610, 1607, 1779 |
| 10,000; any | 44.1, 50.7, 60.0 | 190, 253, 312 |

Before processors kept their filled groups, 24 threads took 169 ns with 1,000 pins each, and 264 with 10,000, in runs of 0.5 s. So the first is better, and the second is six times worse.
That case is the first to need 240,000 pins, so a run this short may mostly time their first taking. One run with `--benchmark_min_time=1`, on a busy machine, supports that: it gave 84 ns for the oldest and 90 for any.

## Lookups without sets

The command was `classifier-bench --bursts 32 --seconds 0.05 --rounds 7 rule-sets SETS`. Each figure is a run's median round, in millions of lookups a second.

| Set | No changes | Under changes | `rte_acl` in the same run |
|---|---|---|---|
| `acl1_1k` | 51.6, 42.8, 57.6 | 38.2, 30.3, 51.3 | 19.5, 23.6, 30.3 |
| In 0.7.0 | 58.7, 35.0, 58.8 | 54.7, 30.2, 50.4 | 33.4, 21.5, 28.9 |
| `fw1_10k` | 23.7, 35.6, 33.0 | 22.1, 23.5, 27.5 | 5.9, 8.5, 7.7 |
| In 0.7.0 | 39.6, 31.7, 38.7 | 36.7, 36.8, 34.1 | 7.7, 7.8, 8.3 |

`acl1_1k` is level, going by its ratio to `rte_acl`. `fw1_10k` under changes was slower in all three runs. But 0.7.0's worst rounds were also 22 to 24, and [longer rounds](slowdowns-since-0-7.md#lookups-without-sets) did not repeat it.

## Placement and sets

| Work | Runs |
|---|---|
| `skip-bench 1 1`, in ns: skipping; applying to a placed table; to one that is not placed | 19, 21, 20; 416, 366, 382; 353, 335, 364 |
| `skip-bench 10000 10000`, likewise. Its second run printed nothing within the 15 s allowed | 159, 170; 4586, 5068; 4554, 4076 |
| `bench/sets/run`, in seconds: the first sync of 500,000 prefixes; a refresh of 1% | 0.31, 0.36, 0.30; 0.25, 0.25, 0.24 |

`bench/sets/run` was stopped after 110 s each time, while it was still in its part for membership and had printed nothing for it. So membership, lookups and single changes have no new figures.
