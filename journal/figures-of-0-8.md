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

The new code was c1327393, and [the day was run again](#the-day-on-the-final-code) later. The command ran with `--hosts 6`, and then with `--hosts 100 --hosts-in-memory`:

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

`bench/sets/run` was stopped after 110 s each time, while it was still in its part for membership and had printed nothing for it. Membership, lookups and single changes were [timed later](#sets-on-the-final-code).

## The day on the final code

The new code was 6bfe3ca3, and the commands were [the same](#the-day-with-faults). The cores waited for the hypervisor for 14, 34 and 1 s, and for 4, 50 and 21 s under 0.7.0. These are the worst times in ms with 6 hosts:

| Event | Readers | Wait | Readers in 0.7.0 | Wait in 0.7.0 |
|---|---|---|---|---|
| None | 13.9, 15.1, 13.0 | 14.8, 16.0, 14.3 | 15.4, 18.6, 19.1 | 18.7, 20.6, 20.8 |
| A leaf is paused | 14.4, 15.0, 13.0 | 55.7, 54.8, 58.2 | 29.3, 28.7, 29.1 | 1384, 1370, 1387 |
| A top relay is paused | 13.6, 18.6, 14.8 | 54.1, 53.7, 55.7 | 576, 563, 562 | 1371, 1381, 1364 |
| A top relay is cut off | 15.9, 17.6, 22.0 | 56.0, 53.7, 56.9 | 567, 566, 567 | 1389, 1390, 1385 |
| A reader stalls | 11.8, 12.7, 12.9 | 54.7, 54.5, 56.2 | 29.2, 31.1, 29.7 | 1262, 1247, 1270 |
| The coordinators restart in turn | 92.4, 57.5, 52.2 | 94.7, 59.4, 54.3 | 483, 519, 535 | 486, 522, 538 |
| Hosts restart in turn | 36.4, 12.8, 17.2 | 38.2, 22.6, 23.6 | 30.0, 29.9, 31.0 | 165, 159, 144 |
| The root is killed | 69.9, 87.4, 111 | 73.9, 89.9, 113 | 405, 388, 392 | 412, 391, 397 |
| The root and a top relay are killed | 66.8, 79.9, 67.3 | 112, 125, 112 | 412, 398, 396 | 1001, 995, 1022 |
| The root is paused | 485, 512, 571 | 487, 515, 574 | 546, 519, 567 | 550, 521, 570 |
| The root's flushes take 300 ms more | 490, 286, 256 | 496, 305, 277 | 1839, 2227, 1878 | 1850, 2235, 1890 |
| The whole day: p99 | 244, 154, 169 | 251, 164, 182 | 1251, 1276, 1251 | 1326, 1345, 1328 |
| The whole day: p99.9 | 466, 466, 527 | 469, 470, 533 | 1783, 1722, 1826 | 1794, 1736, 1836 |

And these are with 100. The new code's third run did not fit in the time, so it ran a few minutes later on another such machine, at 86d6d058 and with no run of 0.7.0 beside it.
In its 93 s the cores waited for the hypervisor for 175 s in all.

| Event | Readers | Wait | Readers in 0.7.0 | Wait in 0.7.0 |
|---|---|---|---|---|
| None | 46.4, 68.6, 46.7 | 51.2, 67.0, 61.2 | 106, 102, 121 | 148, 113, 132 |
| A leaf is paused | 47.2, 48.6, 65.1 | 83.1, 75.7, 75.8 | 66.7, 62.9, 61.0 | 1405, 1404, 1403 |
| A top relay is paused | 93.4, 78.1, 65.0 | 111, 96.4, 76.4 | 592, 588, 590 | 1392, 1409, 1410 |
| A top relay is cut off | 53.4, 53.4, 49.6 | 73.8, 78.9, 75.1 | 574, 583, 577 | 1408, 1411, 1402 |
| A reader stalls | 35.5, 48.1, 49.5 | 71.6, 76.7, 71.1 | 127, 92.9, 102 | 1281, 1535, 1268 |
| The coordinators restart in turn | 72.3, 80.9, 100 | 80.5, 86.0, 118 | 472, 478, 481 | 479, 541, 482 |
| Hosts restart in turn | 44.8, 50.5, 83.0 | 48.0, 64.2, 112 | 97.5, 263, 94.8 | 169, 297, 201 |
| The root is killed | 80.4, 105, 110 | 89.0, 111, 121 | 439, 336, 441 | 476, 349, 462 |
| The root and a top relay are killed | 126, 148, 288 | 195, 184, 354 | 435, 431, 439 | 1027, 1019, 1027 |
| The root is paused | 557, 535, 593 | 576, 542, 656 | 489, 566, 496 | 490, 568, 499 |
| The root's flushes take 300 ms more | 361, 339, 699 | 561, 542, 788 | 1787, 1763, 1843 | 1800, 1769, 1853 |
| The whole day: p99 | 290, 266, 449 | 372, 344, 560 | 1269, 1246, 1284 | 1339, 1371, 1352 |
| The whole day: p99.9 | 519, 489, 637 | 546, 517, 724 | 1731, 1703, 1788 | 1741, 1707, 1797 |

| Other figures | 6 hosts | 6 hosts in 0.7.0 | 100 hosts | 100 hosts in 0.7.0 |
|---|---|---|---|---|
| The calm wait's p50 | 4.67, 4.67, 5.10 | 5.73, 6.09, 5.71 | 14.4, 15.1, 18.4 | 14.9, 15.4, 15.0 |
| Its p99 | 8.3, 8.6, 9.2 | 10.2, 10.9, 10.4 | 23, 29, 38 | 70, 42, 67 |
| Calm messages a second, in thousands | 17.8, 17.8, 16.5 | 14.5, 14.0, 14.5 | 34.5, 34.2, 32.8 | 30.3, 30.2, 30.2 |
| Seconds until the root left its slow disk | 0.9, 1.0, 1.1 | It stayed | 1.1, 1.1, 1.7 | It stayed |
| Thousands of changes refused meanwhile | None | 140, 128, 145 | 0, 0, 4.4 | 138, 140, 142 |

With 6 hosts, the runs had 22%, 27% and 14% more messages than the runs of 0.7.0 before them. So the limit of a fifth more is missed there.
In every run of both releases, the coordinators' restarts raised a report of a stall. No other change was refused. Healthy hosts were left out only by the new code, with 100 hosts:

| Event | Share of the waits that left out a healthy host, in % |
|---|---|
| A top relay is paused | 1.07, 1.31, 0.25 |
| Hosts restart in turn | 0, 0, 0.40 |
| The root and a top relay are killed | 0, 1.29, 0 |
| The root is paused | 0, 0, 8.09 |
| The root's flushes take 300 ms more | 0, 0, 6.37 |

The third run alone missed the targets for the coordinators' restarts, for the root with a relay, and for the paused root. The hypervisor is the likely cause, but no fourth run tested that.

## Backups and the history

The command was `bench/backups/run BUILD`, at 86d6d058. Release 0.7.0 has neither feature. The cores waited for at most 5.3 s in a run.

| Work | Runs |
|---|---|
| Loading 43 million rules, in seconds | 11.52, 9.92, 10.54 |
| Their backup under 50,000 changes a second; verifying it | 6.33, 7.00, 7.77; 2.39, 2.65, 2.55 |
| Their restore | 9.23, 10.18, 10.28 |
| Changes with no backup, p50 / p99 in ms | 0.8 / 1.4, 0.9 / 1.9, 1.0 / 2.6 |
| Changes during the backup | 0.9 / 3.1, 1.0 / 4.1, 1.1 / 4.0 |
| The history's bytes for each change; its GiB for 30 minutes | 17.9, 17.8, 17.8; 1.50, 1.49, 1.49 |
| One rule's history among 10.25 million changes, in seconds | 3.98, 3.66, 3.87 |
| Listing the middle revision; reverting the last | 2.57, 2.69, 2.52; 4.59, 3.82, 3.43 |

## Sets on the final code

The command was `bench/sets/run BUILD refresh lookups changes`, at 86d6d058. The set of 499,833 prefixes took 17.2 MB each time.

| Work | Runs |
|---|---|
| The first sync; a refresh of 1%; an unchanged file, in seconds | 0.39, 0.30, 0.34; 0.24, 0.24, 0.24; 0.22, 0.24, 0.23 |
| The slowest of each run's five refreshes | 0.25, 0.27, 0.29 |
| 50,000 additions and removals a second, p50 / p99 in ms | 1.0 / 1.9, 0.9 / 1.8, 1.0 / 1.8 |
| As many replacements of a rule | 1.0 / 1.8, 0.8 / 1.6, 0.9 / 1.5 |

| Where the 200 rules are | A lookup with sets (ns) | With plain prefixes | Ratio |
|---|---|---|---|
| Before `acl1_1k` | 32.0, 31.9, 33.7 | 19.9, 19.9, 20.2 | 1.61, 1.61, 1.67 |
| Spread through it | 35.8, 35.9, 36.5 | 16.3, 16.3, 16.4 | 2.20, 2.20, 2.23 |
| Before `fw1_10k` | 47.2, 46.4, 48.4 | 32.1, 32.0, 33.7 | 1.47, 1.45, 1.43 |
| Spread through it | 48.9, 52.9, 48.5 | 27.4, 28.9, 26.5 | 1.78, 1.83, 1.83 |
| Before it, with four sets | 69.0, 68.1, 68.5 | 32.1, 31.8, 32.2 | 2.15, 2.14, 2.13 |
| Spread through it, with four | 75.2, 72.1, 75.0 | 27.0, 26.0, 26.1 | 2.78, 2.77, 2.88 |
| Before it, with 200 sets | 205, 224, 209 | 32.7, 33.9, 32.8 | 6.26, 6.61, 6.38 |
| Spread through it, with 200 | 325, 322, 330 | 26.8, 26.6, 27.2 | 12.1, 12.1, 12.1 |

The miss in `acl1_1k` has [a known cause](address-sets.md#where-a-lookups-time-goes): one test of membership takes about as long as a whole plain lookup in so small a policy.

`bench/sets/run BUILD membership` takes about 500 s, and prints no time until it has filled `rte_lpm`. A first try at three runs was stopped after 365 to 385 s.
So these three ran at once, at 14b0ccbb, on two cores each and beside the runs of placement below. The set and DPDK took turns of 0.2 s, and DPDK had no huge pages.
The runs with 150,000 prefixes used a copy of the script with that number, since the larger set has too many IPv6 prefixes for `rte_lpm6`.

| Set, and the share of addresses drawn from it | The set (ns) | DPDK | Ratio |
|---|---|---|---|
| 500,000; IPv4, none | 7.5, 9.4, 7.4 | 18.6, 21.9, 16.3 | 0.40, 0.43, 0.46 |
| Half | 7.4, 7.6, 9.9 | 26.1, 23.0, 38.8 | 0.28, 0.33, 0.25 |
| All | 7.8, 8.7, 8.0 | 34.7, 32.8, 31.7 | 0.23, 0.27, 0.25 |
| 150,000; IPv4, none | 10.3, 9.1, 9.3 | 19.4, 18.6, 18.5 | 0.53, 0.49, 0.50 |
| Half | 9.7, 7.7, 10.2 | 22.8, 27.6, 30.0 | 0.42, 0.28, 0.34 |
| All | 8.5, 8.1, 10.4 | 31.1, 33.8, 36.5 | 0.27, 0.24, 0.29 |
| 150,000; IPv6, half | 14.4, 14.8, 15.4 | 316, 289, 316 | 0.05, 0.05, 0.05 |

The registries' country lists were not timed again, so [their miss](address-sets.md#figures) stands.

## Placement on the final code

The code was 14b0ccbb. `rules diff` ran alone, against a table that `rules generate --count 1000000 --actions` had filled. It took 0.35, 0.38 and 0.37 s for the same file, and 0.60, 0.61 and 0.62 s when every rule differed.

The other runs shared the machine with each other, so their times are rough. The largest had 12 cores and ran once, since it takes ten minutes. The others had four cores each.
Memory is a host's domain and its agent's private pages, after a start from the checkpoint.

| Command in `bench/placement` | MB of a host with all the tables | With 1% | MB of the checkpoint that the first fetched | The second | Seconds to start every member |
|---|---|---|---|---|---|
| `run BUILD 100 1000000` | 11,212 | 308 | 1,972 | 57.7 | 16.1 |
| `run BUILD 100 100000` | 1,262, 1,262, 1,263 | 80.2, 80.2, 79.9 | 197.4 each time | 6.3 each time | 5.6, 4.9, 5.3 |
| `many BUILD 10000 10 placed` | 707, 708, 708 | 68.9, 68.8, 68.9 | 5.0, 4.5, 4.6 | 4.9, 4.4, 4.6 | 12.0, 12.0, 11.6 |

So both shares are under 3% with 100 million rules, and not with fewer. The second row implies that a host with no table takes about 68 MB, and a host fetches about 4 MB of any checkpoint.
That row's share of memory was 4.3% [before](placement.md#figures). It rose because the full host fell from 1,913 MB.

| Other figures | Runs |
|---|---|
| KB for each of the 10,000 tables of ten rules, once they are filled | 72.7, 72.6, 72.7 |
| Seconds to create them from Python; to restore them | 31, 29, 30; 28, 29, 27 |
| Seconds to move a table of 100,000 rules; to move it back | 2.3, 2.2, 2.4; 1.4, 1.5, 1.5 |
| The same for one of a million, among 100 million rules | 24; 11 |
| Aborting a rollout of a million rules, in ms | 31, 31, 25, 32, 20 |
| Seconds to load the 1st, 11th, 21st, 51st and 100th table of a million rules | 0.46, 1.1, 2.1, 5.7, 10.8 |

A small table misses its 64 KB. Its largest part is [the index's sieve](many-tables.md#the-slot), of 27 KB. The two hosts after the start imply 64.5 KB.

A load's time grows with the rules of the whole cluster, by about 0.1 s for each million. That is why the largest run takes so long. It was not traced. One guess is that each load waits for a checkpoint of every table.
