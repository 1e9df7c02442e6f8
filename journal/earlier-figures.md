# Figures of earlier releases

These stood in the manual of 0.5.0, and were measured on 0.4.0 or before it. The path of a change, the coordinator's replica, the lookups and the
way a processor idles have since been redesigned. [The manual](../docs/performance.md) has the current figures.

Unless a section says otherwise, the machine was an otherwise idle virtual one with 32 AMD EPYC cores (family 25) and Linux 6.18.44. A cell is the median of three rounds, with the worst in brackets.

## Release 0.3.0 on the main job

This is 792eef5, with a thread for each processor, in the runs of c0a7e87. Times are retire-to-free in µs.

| Load | Tracker | p50 | p99 | Late, p99 | Cores | Held | M reads/s | Against none |
|---|---|---|---|---|---|---|---|---|
| Day | 0.3.0 | 6.7 (7.9) | 40 (188) | 22 (24) | 0.36 | | 402 (379) | 97.5% (97.3) |
| Night | 0.3.0 | 6.9 (7.4) | 139 (145) | 18 (20) | 0.39 | | 393 (391) | 97.4% (97.3) |

## Release 0.4.0 beside the peers

At c0a7e87, by [the method that the manual still has](../docs/performance.md#the-main-job-with-no-disk). Times are retire-to-free in µs.

In `wide.toml` every processor is in a section at once: each of 24 threads carries 171, with one lookup in a section.

| Load | Tracker | p50 | p99 | Late, p99 | Cores | M reads/s | Against none |
|---|---|---|---|---|---|---|---|
| Day | gracetree | 79 (79) | 150 (152) | 21 (23) | 1.50 | 65.7 (61.1) | 91.6% (91.5) |
| | DPDK | 90 (93) | 166 (197) | 37 (50) | 1.04 | 65.1 (57.8) | 91.1% (89.5) |
| | Floor | 79 (84) | 150 (164) | 11 (14) | 0.08 | 65.0 (59.4) | |
| Night | gracetree | 12.5 (12.7) | 56 (85) | 22 (25) | 1.64 | 68.4 (62.5) | 90.8% (90.6) |
| | DPDK | 22.3 (22.5) | 73 (113) | 15 (20) | 0.74 | 67.9 (61.8) | 95.6% (95.5) |
| | Floor | 13.2 (13.6) | 65 (74) | 16 (17) | 0.08 | 67.3 (62.1) | |
| Day, with 250,000 expedited requests a second | gracetree | 76 (78) | 156 (180) | 18 (24) | 1.80 | 66.6 (60.6) | |

In `day.toml` and `night.toml`, 4,096 threads take turns on 28 cores, with 32 lookups in a section. Peers have `--readers tuned`.
*Held* is the mean number of readers that wait at a safe point. It reads low in gracetree's day, whose waits are long beside the phase.

| Load | Tracker | p50 | p99 | Late, p99 | Cores | Held | M reads/s | Against none |
|---|---|---|---|---|---|---|---|---|
| Day | gracetree | 6.1 (6.9) | 45 (244) | 21 (23) | 0.35 | 2,910 | 466 (417) | 96.8% (96.7) |
| | DPDK | 12.7 (13.6) | 61 (69) | 18 (20) | 0.46 | 4,070 | 409 (408) | 90.8% (90.6) |
| | Concurrency Kit | 30 (30) | 101 (102) | 23 (23) | 1.25 | 4,070 | 444 (429) | |
| | liburcu QSBR | 328 (492) | 696 (754) | 11 (24) | 0.83 | 4,060 | 409 (404) | |
| Night | gracetree | 6.6 (7.0) | 90 (426) | 27 (27) | 0.42 | 393 | 424 (413) | 97.3% (97.2) |
| | DPDK | 12.8 (13.3) | 57 (60) | 19 (22) | 0.46 | 383 | 437 (427) | 92.8% (92.5) |
| | Concurrency Kit | 25 (30) | 94 (103) | 22 (22) | 1.15 | 383 | 449 (425) | |
| | liburcu QSBR | 258 (344) | 778 (1,200) | 19 (27) | 0.82 | 383 | 415 (407) | |

## The tracker alone

`build/release/gracetree-wide '.*' '.*' 1 0.6`, three times, at c0a7e87 with at most 0.03% stolen. The rare rows ran for 2 s.
Unless a row says otherwise, 24 threads carry 4,096 processors, sections last 2 µs with no lookups, and one polling writer replaces
50,000 times a second.

| Load | p50 | DPDK | Floor | p99 | DPDK | Target for p50 |
|---|---|---|---|---|---|---|
| 4,096 processors | 5.9 | 26 | 5.4 | 40 (219) | 64 (250) | A quarter of DPDK's: met |
| Sections of 10 µs | 13 | 29 | 12 | 52 (151) | 73 (158) | Half: met |
| Sections of 50 µs | 53 | 62 | 53 | 91 (305) | 94 (131) | No worse: met |
| 16,384 processors | 12 | 106 | 11 | 142 (7,344) | 154 (177) | An eighth: met |
| 1,024 | 3.8 | 7.4 | 4.0 | 35 (168) | 41 (45) | No worse: met |
| 256 | 3.2 | 4.4 | 3.4 | 28 (50) | 26 (27) | No worse: met |
| 24 | 3.0 | 2.7 | 3.1 | 32 (36) | 24 (52) | Within 15%: met |
| Night | 4.1 | 16 | 4.0 | 34 (34) | 47 (51) | No slower than the day: met |
| Night, a million swaps of busy and idle a second | 4.2 | 15 | 4.2 | 24 (87) | 50 (73) | The same: met |
| Night, a million interrupts a second | 4.3 | 15 | 4.1 | 33 (88) | 48 (116) | |
| A writer that never polls | 21 | | | 62 (81) | | Under 150: met |
| 2 million a second from 4 writers | 12 | 48 | 37 | 74 (112) | 114 (254) | Under 50: met |
| 24 processors, 200 a second | 3.4 | 2.7 | 3.3 | 9.3 (17) | 7.0 (37) | Twice: met |
| 24 processors, 20 a second | 6.9 | 2.9 | 3.7 | 13 (213) | 7.9 (8.1) | Twice: [**missed**](climb.md#misses) |
| No neighbours share a core | 34 | 29 | 30 | 75 (98) | 62 (140) | None; [DPDK wins](climb.md#misses) |
| Only guards | 11 | 31 | | 57 (151) | 98 (132) | |

In three other runs of 0.2 s, 0.3.0's p50 was 1,064 (1,462) at 4,096, where it twice kept under a quarter of the rate, 448 (580) at night, and 3.0 at 24.
Its housekeepers took 2 cores at 4,096, and its guard 40 ns.

| Target | Result | Verdict |
|---|---|---|
| At 4,096, p90 a quarter of DPDK's | 7.2 against 29 | Met in two rounds of three |
| At 4,096, p99 no worse than DPDK's, and half as the aim | 0.88, 0.69 and 0.58 times | Met; the aim is [**missed**](climb.md#the-tail) |
| Housekeepers under a quarter of a core | At most 0.02 | Met |
| A replacement's cost at most doubles from 24 to 16,384 | 481 ns to 1,352 (1,463) | [**Missed**](climb.md#misses) |
| A guard within 3 times a bare exchange, load and store | 3.2 ns (3.5) against 2.5 | Met |
| A guard no slower when its neighbours take guards | 1.0, 1.2 and 0.9 times its time in a domain of its own | Met in two rounds of three |
| `start_grace_period` and `poll` within 1.5 times `synchronize` | 1.8 µs against 1.7 | Met |
| One stalled reader, or 4,096, named in 2 s for under 5% and 25% of a core | 1.0 s for 1%; 1.3 s for 4% | Met |

## Work that grows with the machine

`build/release/gracetree-scale-counts` runs the real code with its clock running, and counts accesses in a model with a cache for
each processor. These counts are of commit dbbf679.

| With 4,096 busy | gracetree | One shared counter | One scanner |
|---|---|---|---|
| Transfers of the busiest cache line | 274 in 10 grace periods | 7,961 in one | 4,097 in one |
| Places read by the busiest thread | 464 | 0 | 8,192 |

From 64 to 16,384 processors, no thread of gracetree's reads more than 464 places in a grace period or patrol, and no line is
written more than 13 times. From 256 up, a line's readers are at most a sixteenth of the processors and one more.

## A projection to 4,096 real cores

**This is not a measurement.** At the 120 ns that a cache line takes to change cores here, a free would follow the longest section
by 1.3 to 5 µs. If transfers across so large a machine are four times as slow, that becomes 5 to 20 µs.
[The journal](climb.md#a-projection-to-4096-real-cores) has the assumptions.

## Each interface beside liburcu

Nanoseconds for one operation of `gracetree-bench-compat`, unless marked. gracetree's rows are from three runs of 439955f, and those of liburcu 0.13.2 from five of 34f89dc.
A section reads one object. A replacement allocates, publishes and retires one, and its free is inside the timing.

| Interface | Section | Replace, no readers | Replace, 8 readers | Synchronize, no readers | Synchronize, 8 readers (µs) |
|---|---|---|---|---|---|
| **gracetree** qsbr | 2.6 (2.6) | 200 (223) | 620 (638) | See below | |
| liburcu qsbr | 1.3 (2.0) | 229 (347) | 781 (846) | 138 (152) | 1.8 (2.2) |
| **gracetree** memb, mb, signal, bp | 7.4 (7.4) | 168 (269) | 587 (637) | 66 (106) | 1.2 (1.3) |
| liburcu memb | 3.7 (4.3) | 213 (349) | 752 (850) | 1,760 (2,230) | 70 (78) |
| liburcu mb | 62 (64) | 340 (401) | 790 (1,010) | 116 (136) | 1.0 (1.1) |
| liburcu signal | 3.1 (4.1) | 253 (335) | 743 (813) | 75,500 (103,000) | 2,450 (2,500) |
| liburcu bp | 5.6 (5.7) | 263 (356) | 744 (796) | 2,290 (2,820) | 146 (186) |
| **gracetree** C, safe points | 1.6 (1.8) | 92 (94) | 618 (659) | 270 (333) | 1.5 (1.8) |
| **gracetree** C, locks | 3.6 (3.8) | 110 (131) | 528 (654) | 37 (42) | 1.2 (1.2) |
| **gracetree** `rcu.hpp` | 5.1 (5.2) | 250 (455) | 726 (746) | 59 (78) | 1.2 (1.3) |

## The rule commands

`bench/classifier/rule-commands build/release` runs these on one machine, with one coordinator for one host and three for four, and
checks the results. Each time is the whole command's, with `--wait`. The figures are the range of three runs of commit fd6f049, none left out, on the
quiet machine, with 0.1 to 0.8% of the time stolen. The readers are the forwarding example's, and never idle for long.

| Work | Aim | Time |
|---|---|---|
| `load` of 43 million rules of 256 bytes from a 3 GB file, with 16 readers | 60 s | 11 to 16 s |
| The same over a table of that size, with 4,096 readers on the same 32 cores | 60 s | 26 to 34 s |
| `replace` in that table, with 16 readers | 100 ms | 18 to 32 ms |
| The same with 4,096 | 100 ms | 21 to 139 ms. The median is 81, and 2 of 15 missed the aim |
| `list`, `rollback`, and `up` after `down`, with that table and no readers | | 10 to 16 s, 3.5 to 4.1 s, and 5 to 9 s |
| `load` of a million rules, with a line added at the top | 2 s | 0.32 to 0.45 s. A host receives 2 KB of log |
| `apply` of 2 million replacements to 4 hosts | 200,000 a second | 860,000 to 910,000 a second |

`classifier-bench --gigabytes 1 --threads 4 --skews 0.99 replicas` times a replica alone, with its frees, here in three runs of commit 439955f. The aim is 20 bytes, which is met, and 300 ns,
which is missed.

| Replacements, Zipf 0.99 | A record | To apply it |
|---|---|---|
| Of the action | 10.4 bytes | 347 to 423 ns |
| Half of them of the match too | 18.3 bytes | 516 to 601 ns |

## Lookups on 12 GB

These are millions a second on every core. They are medians of three runs at commit c0a7e87. They are from
`classifier-bench --rounds 3 --seconds 0.15 lookups`, in turn with release 0.3.0, whose figure is in brackets. The aim is to be within 5% of it.
The medians meet it. In the worst pair of runs the ratio was 0.93.

| Table and traffic | Bursts of 32 | Bursts of 256 | The floor, at 32 and 256 |
|---|---|---|---|
| Zipf 0.99 | 450 (433) | 536 (528) | 845, 971 |
| Uniform | 350 (327) | 358 (357) | 514, 474 |
| No tuple skipped, Zipf 0.99 | 235 (204) | 215 (202) | 914, 999 |
| No tuple skipped, uniform | 167 (152) | 160 (150) | 497, 514 |

In a generated table, exact rules outrank the others, so nine lookups in ten stop after one tuple. The rows marked "no tuple
skipped" are for the same table once every tuple holds a rule of the highest priority.

## The external checker

With 4 writers asked for a million replacements a second, three runs of
2 s all passed. They made 0.83 to 0.98 million replacements and 8 to 10 million reads a second, and writers were 32 to 88 ms late at p99.
That is `bench/scripts/run build/release checker --only million` at commit d2edcf9.

## Recovery

| Seconds from the last start until the last host has joined | A million rules, 107 one-core hosts | 12 GB, 16 eight-core hosts |
|---|---|---|
| Power loss everywhere | 1.2; 3.7, 4.0, 4.1 with longer logs | 15 |
| The same, with caches that a load has outdated | | 18 |
| The same, with no caches | 3.5; 4.5 with a longer log | 27 |
| One host with no cache | 1.4 | 8 |
| For comparison, `rules load --wait` | 4.0; 6.4 under replacements | 28; 38 under replacements |

With a million rules on 997 one-core hosts, a load took 3.7 s. After a power loss the last host joined 7.3 s after the last
start, with starts spread over 4.5 s. With no caches it took 2.3 s, but those starts were spread over 19 s.

| p99 from a replacement until it is in force, ms | A million rules | 12 GB |
|---|---|---|
| With nothing else going on | 324 | 40 |
| While a host catches up | 71 | 40 |
| While a checkpoint is written and copied | 344 | 108 |
| While a load is built | 216 | 145 |
| For 40 s after that load has replaced the old table | | 601 |

These are virtual machines on a shared, noisy network, under TLS, with three coordinators of four or eight cores, rules of 256
bytes, 50,000 replacements a second of random rules' actions, and no readers. Each figure is one run of
`bench/recovery/timed`, whose `--help` gives the steps. A power loss drops unflushed writes, the domain and the files'
cached pages, but the kernel does not boot again. The runs with longer logs, and the p99s, are from when checkpoints were written half as
often, and had up to 1.6 million replacements to replay. The others had 0.4 million at 107 hosts, and 0.7 million at 997.

## The simulator's drills

Worst times of three seeds at 997 simulated hosts, in seconds, from
`gracetree-sim drills --fleet --seeds 3 --batch-interval-us 20000 --update-bytes 40`. The model's store takes 0.5 to 1 s to
elect a leader, its hosts take 1 s to notice a stalled reader, and its connections need no handshake.

| Fault | Named after | Frees flow after the repair, or the root's loss |
|---|---|---|
| A relay paused, rebooted, or destroyed and fenced | 1.4 | 0.1 |
| A relay's agent killed | 0.8 | 0.1 |
| 3% of hosts cut off, both ways or one | 1.4 | 0.2 |
| The same, with the root among them | 1.6 | 0.2 |
| A stalled reader | 1.0 | under 0.1 |
| The root killed, paused, cut off or wiped | nobody is named | 1.0 |

## The fleet

These runs were made on release 0.4.0 or before it, and have not been repeated on 0.5.0.
No run had a violation, a wrong answer, or a lost or repeated free. Those with `gracetree agent` checked the last two only by count.
Pairs are p50 / p99 in ms. The load is 50,000 replacements a second unless a row says otherwise. [The method](#method) gives the commits, and
[the journal](fleet-profile.md) the profile and the roofline behind the misses.

### 110 machines

| Work | Target | Result |
|---|---|---|
| `fleet.toml` | p50 and p99 within 1.5 times the floor's | **Missed**: 2.0 and 1.6 times by day, and 1.9 and 1.9 by night |
| fw1_10k | Aim for half of 0.3.0's | **Missed**: 0.58 at p50, and 0.76 at p99 |
| Sustained rate | 500,000 a second for 60 s, with p99 under 1 s and within 1.5 times the floor's | **Missed**: 229,000 accepted, at 398 / 1,074, and 0.16% of verdicts took 1 to 1.3 s. The floor carried 497,000 at 67 / 174 before it, and 503,000 at 70 / 275 after |
| Flood of 3 million a second | 80% of the best rate, shared fairly | Met: 200,000 of that run's 232,000, or 86%. The least served writer had 95% of the best served's |
| The same | A verdict within 1 s, and none `kUnknown` | Met, though some took 1.2 s in the step to 500,000 before it |
| The same | No healthy host named, and p99 within twice its usual value 2 s later | Met: 237 ms, against 302 at the start of the run |
| 50,000 expedited requests a second | At most double p99 | Met: 310 ms in the same run. The requests themselves took 64 / 310 |
| Flood, with one-core coordinators | The rate falls to what the slowest part can do | Met: 130,000, with no late verdict. The usual load took 172 / 554, since a commit took 39 ms |
| Flood, with three busy loops on one host | The same | Met: 176,000, with no late verdict |
| Flood, with the root killed | The same | 165,000, with no late verdict. **The run failed**, since a reader waited over 1 s for its core and was named. Frees flowed 1.1 s after the kill |
| Failures | Frees flow within 1 s | Met at 50,000 and at 250,000 a second. See [below](#through-failures) |
| A leaf's agent | Under 8% of a core | **Missed**: 13 to 14%. On fw1_10k 9%, where 0.3.0 takes 5% |
| `cluster.toml`, 10 seeds | Passes | Met on 27 machines, with every read checked |

`overload.toml` fails as a whole on these machines, since it requires
500,000 a second. Memory in the flood was not examined.

### 1,000 machines, and other earlier runs

These are from earlier commits, and from other machines. The agent ran inside the runner, and the client did not yet refuse a flood by itself.

| Work | Target | Result |
|---|---|---|
| fw1_10k, 1,000 | Aim for half of 0.3.0's | Met at p50: 0.39. **Missed** at p99: 0.63 |
| Flood, 1,000 | As above | 114,000 accepted, shared within 8%. **Missed**: 0.16% of verdicts took up to 1.4 s, and p99 was 419 ms 2 s later, 2.4 times the day's. Before the flood, with no warm-up, it was 587 |
| A leaf's agent, 1,000 | Under 8% of a core | **Missed**: 10 to 11%. On fw1_10k, 7% |
| Power loss everywhere, a million rules | Caught up in 4 s at 110, and 8 s at 1,000; twice that from empty disks | Met, though at 1,000 the starts were 5 and 19 s apart, which helps. See [Recovery](#recovery) |
| 12 GB on 16 larger hosts | Loaded in 2 minutes, and serving in 60 s. Loads, checkpoints and catch-up at most double p99 | Met for the times and catch-up. **Missed** for loads and checkpoints. See [Recovery](#recovery) |
| 1% loss, two sites 20 ms apart, 110 | p99 within 1.5 times the floor's | Met in one run: 93 / 294, against 89 / 284 and 85 / 252 |

### Every run at the usual load

| Retire to free | 110 machines | 1,000 machines, 2 billion reads a second |
|---|---|---|
| Day | 40 / 118, 56 / 524, 43 / 95 | 71 / 151, 77 / 187, 68 / 176 |
| The last host's free | 68 / 170, 88 / 545, 66 / 131 | 109 / 216, 117 / 254, 109 / 226 |
| The floor | 22 / 72, 19 / 42, 23 / 98 | |
| Night | 35 / 127, 46 / 382, 36 / 83 | 51 / 136, 63 / 199, 58 / 134 |
| The last host's free | 57 / 187, 71 / 512, 57 / 105 | 77 / 199, 98 / 247, 96 / 193 |
| The floor | 19 / 37, 19 / 66, 19 / 68 | |
| 15 s of day after the night | 39 / 103, 50 / 195, 44 / 87 | |
| fw1_10k | 34 / 62, 38 / 95, 32 / 79 | 55 / 147, 61 / 168, 60 / 208 |
| 0.3.0 | 59 / 96, 58 / 123, 60 / 104 | 147 / 352, 155 / 233, 159 / 266 |

At 110, the order and the pauses were fixed beforehand. At 1,000 there is no sound figure for the floor, so that target was not judged.
[The journal](fleet-measurements.md) lists every run of the floor.

### Through failures

Cells are the seconds until frees flow, rounded up by 0.1 to 0.2, and the slowest free through the fault. Each is one run. The first three rows
share a run with a partition, so their agents ran inside the runner.

| Fault | 110 machines | 110, offered 250,000 a second | 1,000 machines |
|---|---|---|---|
| The root killed; from its death | 0.8, 1.0 | 0.8, 1.7 | 1.0, 1.1 |
| 3% of hosts cut off for 2 s; from the heal | 0.2, 2.4 | 0.2, 2.6 | 0.2, 2.7 |
| Ten agents, drawn at random, killed for 1 s; from their restart | 0.4, 1.5 | 0.4, 2.8 | 0.4, 1.6 |
| The first host, usually a relay, killed and fenced; from the command's end | 0.1, 0.9 | 0.1, 1.6 | |

Of the 250,000, 212,000 a second were accepted, and 238,000 in the run with the fence. At 1,000, 10,549 replacements were refused.

### Method

- **Commits.** At 110, `fleet.toml` and `cluster.toml` ran 35dfdcb, fw1_10k 90951f7, and the rest cb3c5f6. Two later
  changes to the root (9472922 and 2e1e3a0) were not measured here. 1,000 machines ran 51fd2f8, and the two sites d2edcf9.
- **Machines.** Virtual machines on shared servers: three coordinators of four cores, and hosts of one core and 4 GiB. Packets
  have up to 60,000 bytes, and pass through tunnels that use each machine's own cores. A round trip takes at least 2 ms.
  Processors differ by up to a factor of two, and every free waits for the slowest, so p99 varies severalfold between runs.
  Compare figures only within one size.
- **Load.** `gracetree run --check inline` with default settings, eight writers, and a new seed for each round. Half of the replacements
  of generated rules change the match. At 110, `fleet.toml` has its full length, with processors and reads scaled. At 1,000 it was shortened to 4 s of
  warm-up, 15 s of day and 10 s of night. Floods and faults have a million reads a second on each host, and tables of 128 or 512 MB. Each is one run.
- **The floor** is a separate program, not in this repository, with no TLS, table, local grace period or fault tolerance. It flushes each
  batch on two of three disks, sends 19 bytes a replacement down a tree, spins 500 ns for each, and gathers the minimum.
  Threads use 25% of each core by day and 3% by night, as our readers do. A run takes 15 s. At 500,000 a second it spins 300 ns, for 8 s.
- **Two sites.** 80 machines, with two coordinators, are 20 ms from the other 30. One packet in 100 is lost between the sites and within the
  larger. The table has 128 MB, and the day lasts 12 s.
- **0.3.0** (792eef5) is compared on ClassBench's fw1_10k, where it too sends real rules, for 10 s of day. Its runner puts the writers next to
  the root, and ours does not.
- The programs ran in turn on the same machines. Ratios are of medians, against the floor's best shape.
