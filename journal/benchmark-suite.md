# Making `make bench` short enough to run

**Problem.** The suite took about an hour, mostly in building and dropping 12 GB tables, and had never been run whole. Its published
figures mixed commits, many cells had one run, and targets were judged by eye.

| Option | Fate |
|---|---|
| Keep one table in shared memory for all runs | Each tracker would inherit a heap that the last had churned, and the runner's count of blocks assumes a new one. Not built |
| Smaller tables | The targets name 12 GB |
| **Cases as phases of one run; one run only for peers that are far behind** | 222 runs in about 20 minutes |
| Pick the best peers from a first round, and repeat only those | One noisy p99 would drop a good peer. The list is fixed instead |

Sharing a run has a price: a slow peer's last frees of the night wait for the day's readers. The other order was worse.

Verdicts use the ratio within each round, and show every round. That shows what medians hid: on both machines, one reader kill in
three left p99 at 6 to 8 ms for the next half second.

## What went wrong

- **The counts of scale** read 626 transfers at 16,384 processors, over 364 grace periods. The model's one lock let the housekeepers
  starve the thread that plays the readers, so they looked late and were hurried. A slowed clock left 88, and a stopped one 21 to 52,
  since probes go by real time. With a lock for each group of lines as well, it is 17 at every size, in 1 s in place of 52.
- **The floor of pauses** was dropped from the published results. `gracetree-pauses` then spun on every core, so any stray process
  preempted it: it gave 6.6 ms on family 26 beside a real p99 of 26 µs. On family 25 it gave 39 µs to 1.3 ms.
- A rehearsal while the hypervisor was crowded gave p99 of 1 to 50 ms for every tracker. Rows now record the CPU time that it took.

## The runs behind 0.4.0's figures

Each set ran on a fresh virtual machine with 32 EPYC cores (family 25) and Linux 6.18.44. Nothing was rerun or left out.

**The published set, at c0a7e87,** with seeds 21320, 218442 and 346893. Every round had the same order. Cells are p50 / p99 in µs, and then
the percentage stolen. The runner's way of ending carried sections [had changed](wide-reads.md) since the sets below.

| | First round | Second | Third |
|---|---|---|---|
| Wide day, gracetree | 79 / 150, 0.07 | 79 / 152, 0.01 | 70 / 135, 0.00 |
| DPDK | 93 / 197, 0.06 | 90 / 166, 0.02 | 78 / 143, 0.01 |
| Floor | 84 / 164, 0.06 | 79 / 150, 0.03 | 68 / 125, 0.00 |
| Wide night, gracetree | 12.7 / 46 | 12.5 / 56 | 11.0 / 85 |
| DPDK | 22.3 / 113 | 22.5 / 73 | 18.4 / 63 |
| Floor | 13.2 / 74 | 13.6 / 65 | 11.1 / 43 |
| Day, gracetree | 6.9 / 244, 0.17 | 5.5 / 39, 0.03 | 6.1 / 45, 0.01 |
| Tuned DPDK | 13.6 / 69, 0.05 | 12.7 / 59, 0.01 | 12.4 / 61, 0.01 |
| 0.3.0 | 7.9 / 188, 0.14 | 6.7 / 20, 0.04 | 6.7 / 40, 0.02 |
| Night, gracetree | 7.0 / 426 | 6.6 / 90 | 6.3 / 83 |
| Tuned DPDK | 13.3 / 60 | 12.8 / 51 | 11.8 / 57 |
| 0.3.0 | 7.4 / 139 | 6.9 / 145 | 6.8 / 64 |

Between those rounds the tracker ran alone. At 4,096, p99 was 219, 40 and 38 µs, against DPDK's 250, 57 and 64 and the floor's 60, 26 and 27. So
we trailed the floor in all three again. One round at 16,384 had a p99 of 7.3 ms with nothing stolen, for no known reason.

**The main job, at 51fd2f8,** with seeds 73101 to 73103. 0.3.0 ran first in each round, and the others reversed their order in the
second. Cells are p50 / p99 in µs, and then the percentage stolen.

| | First round | Second | Third |
|---|---|---|---|
| Wide day, gracetree | 88 / 217, 0.07 | 88 / 176, 0.12 | 84 / 188, 0.04 |
| DPDK | 110 / 221, 0.08 | 104 / 231, 0.17 | 109 / 236, 0.12 |
| Floor | 84 / 158, 0.02 | 87 / 934, 0.29 | 87 / 158, 0.09 |
| Wide night, gracetree | 14.5 / 137 | 13.7 / 76 | 14.5 / 77 |
| DPDK | 24.8 / 89 | 24.1 / 101 | 25.1 / 90 |
| Floor | 14.8 / 86 | 14.3 / 166 | 15.0 / 141 |
| Day, gracetree | 51 / 113, 0.03 | 45 / 135, 0.07 | 53 / 141, 0.11 |
| Tuned DPDK | 13.4 / 55, 0.03 | 14.7 / 72, 0.19 | 14.8 / 75, 0.07 |
| 0.3.0 | 7.2 / 158, 0.19 | 7.6 / 328, 1.6 | 7.4 / 219, 0.19 |
| Night, gracetree | 53 / 156 | 62 / 160 | 53 / 205 |
| Tuned DPDK | 15.9 / 88 | 16.0 / 471 | 14.8 / 81 |
| 0.3.0 | 7.6 / 108 | 8.8 / 786 | 7.7 / 158 |

0.3.0's runs all had more time stolen than gracetree's, so its worse p99 by day shows no gain of ours.

**The tracker alone, at d2edcf9:** `gracetree-wide`, `classifier-bench rule-sets`, and the checker under a burst. At 4,096, p99 was
154, 128 and 188 µs, against DPDK's 173, 90 and 97 and the floor's 101, 46 and 67. Rounds of 0.3 s have 150 samples beyond p99, which
one pause of 3 ms fills. Still, we trailed the floor in all three, which [the earlier sets](climb.md#the-tail) did not show so plainly.
0.3.0 kept 100%, 66% and 17% of the rate.

**The rule commands, at 7f64498:** `rule-commands build/release reload apply` and `classifier-bench replicas`, three times.
Two million changes took 2.31, 2.36 and 2.29 s. The script's seed is fixed, so the three runs had the same rules.

Not run: b18e28d, and `make bench` from end to end.

A rehearsal on a machine crowded with compilers failed once, with a stall report on a reader that no fault had stopped.

### What the misses come from

A thread needs about 71 µs to make a lookup for each of its 171 processors, and no grace period can be shorter. DPDK's scan adds about
20 µs to that. [wide-reads.md](wide-reads.md) has the profile of the reads that are lost.

## Running every step

`make bench` could not have finished. Its first step built b18e28d, which needs a package that is no longer listed, and it gave both old releases a pattern that matched no row.
The suite also judged "no worse than the last release" against 0.3.0. Now one build of the last release serves every step.

Each step was then run by hand on three cores: that build, both `gracetree-wide`, the counts, some of the compatibility cases, and one round of the suite with a 1 GB table and shortened phases, with its report.
All 106 runs gave figures. Three of gracetree's fell short of their schedule: two put 24 spinning threads on those cores, and one checks a million replacements a second. One of DPDK's [freed early](peers.md).
[The sweep](sweep-before-0-6.md#the-third-run) ran on 32 vCPUs. The one command has still not run from end to end at full size.
