# The main job and backups at c5af0b9f, in turn with 0.7.0

One benchmark ran on 32 virtual AMD EPYC cores that ran nothing else. Both were installed release builds.
Three runs each, in turn, with no warm-up. Cells are the median, the worst in brackets, and then the runs in order.
Every run exited with 0.

**The hypervisor's waits**, in s: 0.7.0 had 0.67, 0.40, 0.59. c5af0b9f had 0.45, 4.7, 204.8.
Its third run also held all three backup runs (322 of its 408 s), and the 204.8 s cannot be divided among them.
The last backup run was much slower throughout, so it probably bore most of the wait. That is an inference.
Only the first pair of runs is known to have been calm for both.

## 1. Has anything got slower?

| Load | c5af0b9f | Its runs | 0.7.0 | Its runs |
|---|---|---|---|---|
| Three coordinators, four hosts, 50,000 a second: p50 until in force, ms | 4.7 (5.8) | 4.16, 5.84, 4.69 | 5.7 (5.8) | 5.84, 5.18, 5.72 |
| The same, p99 | 8.9 (12.2) | 7.88, 12.24, 8.89 | 10.4 (10.4) | 10.43, 9.44, 10.43 |
| Flood, millions a second. One coordinator, one client | 2.61 (2.06) | 2.69, 2.61, 2.06 | 2.92 (2.49) | 2.49, 2.92, 2.95 |
| One coordinator, two clients | 3.05 (2.95) | 3.28, 3.05, 2.95 | 3.98 (3.53) | 3.53, 3.98, 3.99 |
| Three coordinators and four hosts, one client | 1.20 (1.10) | 1.24, 1.10, 1.20 | 1.24 (1.22) | 1.24, 1.22, 1.30 |
| Three coordinators and four hosts, two clients | 1.51 (1.37) | 1.58, 1.37, 1.51 | 1.59 (1.56) | 1.56, 1.59, 1.69 |

- No change failed. The aim of 3 / 6 ms is still **missed**.
- **Slower: one coordinator with two clients**, by 23% at the median, and the ranges do not overlap. In the calm first pair it is 7%.
  The docs have 3.22 against 3.53 (9%) at d7c4ac26. So these runs neither show nor exclude a further loss since then.
- The other three floods are 11%, 3% and 5% lower at the median, with overlapping ranges. In the calm first pair they were level or better.
- A whole run of c5af0b9f took more CPU time: 747 and 771 s against 0.7.0's 652 to 670, leaving out the run with backups. It was not broken down.

The day, with 6 hosts. Cells are the worst healthy wait in ms, unless stated.

| Event | c5af0b9f | Its runs | 0.7.0 | Its runs | Target |
|---|---|---|---|---|---|
| None: p50 | 4.7 (5.0) | 4.71, 5.03, 4.63 | 5.4 (5.4) | 5.27, 5.41, 5.43 | |
| None: p99 | 9.3 (9.5) | 9.34, 9.45, 8.52 | 9.3 (9.7) | 9.09, 9.31, 9.74 | |
| None | 16 (17) | 16.4, 16.7, 11.9 | 15 (16) | 15.2, 13.4, 15.7 | |
| A leaf is paused | 58 (58) | 57.5, 58.4, 54.8 | 1,368 (1,368) | 1368, 1367, 1368 | 100 |
| A top relay is paused | 56 (57) | 56.1, 57.0, 55.8 | 1,385 (1,390) | 1370, 1390, 1385 | 100 |
| A reader stalls | 56 (59) | 55.6, 58.6, 56.3 | 1,264 (1,267) | 1264, 1267, 1264 | 100 |
| The coordinators restart in turn | 72 (97) | 48.9, 72.1, 97.2 | 539 (558) | 539, 558, 474 | 100 |
| Hosts restart in turn | 23 (27) | 21.9, 27.3, 22.6 | 123 (151) | 123, 104, 151 | 50 |
| The root is killed | 66 (67) | 66.4, 63.4, 66.6 | 315 (405) | 405, 315, 311 | 200 |
| The root is paused | 545 (555) | 555, 526, 545 | 577 (905) | 905, 577, 553 | 600 |

Every target here was met in every run. No change was refused, no answer was wrong, and 0.000% of waits left out a healthy host.
**Not run**, for time: the other events, among them cuts, the slow disk, the root with a relay, the root's etcd, bursts and loads.

## 2. Backups at 43 million rules (c5af0b9f)

| Work | Result | Runs | Aim |
|---|---|---|---|
| A backup under 50,000 changes a second, s | 7.1 (13.7) | 6.75, 7.10, 13.65 | 30: met |
| A change until in force during it, p99, ms | 3.5 (25.3) | 3.0, 3.5, 25.3 | 15: **missed** in one run |
| The same, p50 | 1.1 (7.8) | 0.9, 1.1, 7.8 | |
| With no backup, p99 | 1.9 (11.5) | 1.8, 1.9, 11.5 | |
| With no backup, p50 | 0.9 (2.8) | 0.9, 0.9, 2.8 | |
| Verifying, s | 2.4 (4.7) | 2.34, 2.41, 4.68 | |
| A load from text, s | 11.1 (18.2) | 10.28, 11.14, 18.23 | |
| A restore, s | 9.9 (16.6) | 8.82, 9.91, 16.62 | |
| The restore over the load | 0.89 (0.91) | 0.86, 0.89, 0.91 | 2: met |
| One rule's history among 10,250,001 changes to a million rules, s | 4.67 (6.10) | 4.67, 6.10, 4.25 | 5: **missed** in one run |
| Listing the middle revision, s | 2.9 (3.5) | 2.88, 3.46, 2.77 | |
| Reverting the last revision, s | 4.9 (5.0) | 4.85, 5.04, 4.23 | |
| The history's bytes a change; GiB for 30 minutes | 17.8; 1.49 | 17.8, 17.8, 17.7 | 4 GiB: met |

The p99 is the script's own probe, not the full main job: there is one coordinator, no reader, and no `--rule-bytes 256`.

## Methods

- **Until in force.** `taskset -c 0-15 gracetree up --hosts 4 --heap 2GB`, with a million rules of `rules generate --seed 1 --actions`.
  The driver is a probe, served_job.cpp, outside the repository, on the same cores: `served RULES TRACE 16 16 50000:1 50000:6`.
  Its 16 busy readers have cores 16 to 31. The figures are of the second phase. The earlier runs' pinning is not recorded, and may differ.
- **Floods.** A fresh, unpinned `gracetree up [--hosts 4] --heap 2GB` with those rules. One `gracetree-bench-writers flood --seconds 3`, and then two at once, summed.
- **The day.** c5af0b9f's script for both: `bench/day/run PREFIX calm pause-leaf pause-top stall-reader restart-coords restart-hosts kill-root pause-root --calm-s 5`.
- **Backups.** `bench/backups/run PREFIX/bin --rules 43000000`, with examples/stream_changes.cpp compiled into that folder.
  It ran three times in a row after c5af0b9f's last run, in the same benchmark.
