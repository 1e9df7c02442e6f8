# Fanout, pacing and relays

## Problem

A one-core machine completes only about 8,000 message pairs a second, and waves queue before that. A wide tree and
frequent batches shorten the path of a record and lengthen the queues. The right point depends on the machines, so each
choice is a setting, and the question is the defaults.

## Choice

Today a tree is [four to six wide](#four-to-six-wide). An earlier choice was
fanout 8, two children of the root, one wave at a time, and relaying through busy hosts. "After the profile" has the
measurements that decided it. The simulator's tables come first because they set the earlier defaults (the root as wide
as any relay, four waves, a 25 ms ceiling), and were wrong about pacing.

## In the simulator

`gracetree-sim measure --fleet --seconds 2 --seeds 3`: 60 µs of CPU for a frame and 20 µs for a kilobyte, 0.5 to 2 ms a
hop, 6 ms a commit, 0.75 MB/s of updates from 8 writers. Cells are the worst p99 retire-to-free of three seeds, in ms.

| Fanout | 110 hosts | 997 hosts | Busiest machine's frames a batch |
|---|---|---|---|
| 4 | 63 | 68 | 18 |
| 6 | 61 | 66 | 22 |
| 10 | 59 | 69 | 32 |
| 16 | 65 | 82 | 45 |
| 32 | 118 | 140 | 83 |
| 10, writers under the root | 55 | 59 | 32 |

From 4 to 10 the extra levels and the shorter queues cancel. Seating writers under the root removes two trips through
the tree, for the submission and for the "freed" record, and nearly flattens the growth with size.

| Pacing, writers under the root | 110 hosts | 997 hosts | Batches a second at 997 |
|---|---|---|---|
| Timed, 20 ms | 74 | 74 | 50 |
| Timed, 10 ms | 55 | 64 | 99 |
| Self-clocked, 1 wave | 89 | 90 | 40 |
| Self-clocked, 2 waves | 55 | 88 | 58 |
| Self-clocked, 4 waves | 55 | 59 | 120 |

The guess was that one wave at a time would be best, as it never queues. Here it is worst: a record waits for the wave ahead
of it, and so does its "freed" record. A well-chosen period matches self-clocking, but has to be chosen for each
cluster. So the first default was self-clocked with four waves, between a floor of 4 ms and a ceiling of 25 ms. The ceiling keeps
updates flowing when a stalled reader stops the waves from returning.

The first model had writers wake every 10 ms, which hid the cost of submissions. With writers that wake each millisecond
they were most of the root's messages:

| Least time between a host's submissions | 1 ms | 2 ms | 4 ms | 8 ms |
|---|---|---|---|---|
| Root's frames a batch (110 hosts, fanout 8, one seed) | 75 | 51 | 36 | 29 |
| p99, ms | 56 | 56 | 57 | 60 |

The default moved from 2 ms to 4 ms.

## Relaying through busy hosts, or hosts kept for relaying

A host with no readers and `near_root` set is a dedicated relay; nothing else is needed. What it saves is the agent's wait
for a core that readers are spinning on. The model takes that wait as given (`--wake-delay-us`, `--relays`), so these
figures show how much a given wait matters, not how long it is. Worst p99 of three seeds at 997 hosts, in ms:

| Longest wait for the core | No relays | The top 10 | All 110 |
|---|---|---|---|
| 1 ms | 61 | 60 | 64 |
| 4 ms | 90 | 69 | 65 |

With 110, the writers no longer all sit in the top ten seats, which costs a few milliseconds. Readers yield their core,
so the wait should be near the first row, where relays buy nothing and cost a ninth of the machines. The default is to
relay through busy hosts. Where the wait is long, the top ten give most of the gain.

## On real machines, with the first defaults

110 one-core machines, 8 s of day load; each figure is one run. earlier-figures.md has the method.

| Setting | Simulator's p99, ms | Measured day p99 | Measured day p50 |
|---|---|---|---|
| Self-clocked; fanout 10 in the simulator, 8 measured | 59 | 212, 178 | 106, 101 |
| Writers under the root, 10 ms batches; the same fanouts | 55 | 166 | 66 |
| Fanout 4 | 63 | 172 | 90 |
| Fanout 32 | 118 | 948 | 369 |

The last two rows were measured with the writers under the root and 10 ms batches, and simulated without either.

The simulator was about three times too low, and eight times at fanout 32. It had the order right, so read its tables
above as a ranking and not as latencies. One known gap is the commit: the model takes 6 ms for it, and the trip to the
root and the commit together took 44 ms at the median. The defaults stayed, since one run a setting cannot separate 166
from 178.

Seating and pacing were changed together, so their shares are unknown.

## On real machines, after the profile

[cluster-data-path.md](cluster-data-path.md) found that the root's machine was throttled, and has the method. These are 91
one-core machines under the day load, 7 s a run, each setting in turn for three rounds. A row differs from the defaults
only as it says. Cells are p50 / p99 retire-to-free in ms. The first round began during a noisy spell, as the bare wave shows.

| Setting | Round 1 | Round 2 | Round 3 | Commits a second | Busiest agent's messages a batch |
|---|---|---|---|---|---|
| Bare wave | 7 / 62 | 7 / 13 | 7 / 13 | | 18 |
| Defaults | 56 / 121 | 48 / 73 | 47 / 74 | 50 | 22 |
| Fanout 4 | 59 / 123 | 49 / 72 | 50 / 82 | 45 | 14 |
| Fanout 16 | 48 / 85 | 57 / 87 | 45 / 69 | 49 | 38 |
| Eight children of the root | 48 / 70 | 46 / 68 | 42 / 67 | 52 | 28 |
| Timed, 10 ms | 49 / 126 | 45 / 68 | 51 / 94 | 94 | 23 |
| One wave, but a batch at least every 20 ms | 63 / 102 | 58 / 95 | 55 / 93 | 52 | 23 |
| Two waves | 43 / 68 | 40 / 65 | 40 / 66 | 106 | 22 |
| The top 18 seats kept for relaying | 40 / 58 | 43 / 59 | 54 / 121 | 58 | 23 |
| The same 18 hosts, with their readers | 47 / 85 | 49 / 80 | 46 / 72 | 52 | 23 |

**Fanout** hardly matters from 4 to 16. The root's width matters when its children write and have no children of their
own, since each then submits on a timer: at 30 machines eight such children gave 73 / 250 ms, and two gave 37 / 59. Here,
where submissions ride with reports, eight is slightly better. Two is the default because it has no bad case, and
sends a quarter of the bytes from the machine that also runs etcd.

**Self-clocked against timed.** For the same number of commits self-clocking is about 10 ms quicker at the median (the
defaults against the 20 ms row, and two waves against 10 ms), because a timed batch makes each "freed" record wait for
the next tick. That is also why the ceiling rose to 40 ms: it must stay above a wave and a commit together.

**One wave or two.** The simulator charged nothing for a commit, and so wanted four. Two are better in this table, by 7
to 9 ms, for twice the commits. Elsewhere they were not:

| Machines | One wave, p99 | Two waves, p99 |
|---|---|---|
| 30 | 98, 59, 69 | 95, 70, 72 |
| 77 | 122, 58 | 89, 90 |
| 107 | 86, 96 | 81, 99 |

At 30 machines two waves brought the root's stolen time back. So one is the default, and `max_waves = 2` is for clusters
whose waves are much longer than their commits.

**Hosts kept for relaying** took 6 ms off the median and over 20 off p99 in two rounds, and lost the third. That is more
than the simulator gave, though an agent waits only 0.2 ms for its core; the likely cause is that the machine's tunnel
also shares the core with readers. It costs a fifth of the machines at this size, so it stays a choice: such a host
needs only `near_root` and no readers.

## A wide root and narrow relays

This was the default for a time, and is [withdrawn](#four-to-six-wide). The slowest host sets a fleet's rate, and seats go by the order of joining, so that host is often a relay. The root has no readers.

Here the shapes took turns in one run, three times each, by `gracetree settings set`. A turn lasted 4 or 5 s, after 2 s to settle. Coordinators had four cores.
No change of shape refused anything at 50,000 a second.

| Hosts | The root's children, and a relay's | Taken of 500,000 a second, in thousands | p50 at 50,000, in ms |
|---|---|---|---|
| 107 | 5 and 5, the earlier default | 418, 429, 342 | 42, 60, 48 |
| | **12 and 3** | 498, 425, 448 | 63, 56, 46 |
| | 16 and 2 | 430, 396, 359 | |
| | 27 and 3, which is two levels | 413, 470, 389 | 51, 49, 41 |
| | The same with a batch every 10 ms | | 70, 41, 40 |
| | 54 and 2 | 337, 292, 335 | 62, 46, 37 |
| | All under the root | | 56, 45, 41 |
| 497 | 8 and 8, the earlier default | 108, 93, 137 | 159, 107, 112 |
| | **20 and 5** | 122, 101, 138 | 116, 115, 224 |

The new shape gains 15% of rate at 107 hosts, and 7% at 497. We had hoped that fewer levels would also cut the wait. They do not, within the noise: even with no relay at all, a wave takes 30 ms.
The new shape's mean p50 was higher at both sizes, by less than the spread of its turns. With 54 children the root is the limit.

**The gain did not repeat** on [another 107 hosts](fleet-on-500-machines.md#110-machines), whose coordinators took twice as long to commit. Whole runs there averaged 367,000 a second with the new shape, and 370,000 with the old.

**The cost** is the root's bytes to hosts, which rise 2.4 times at 107. The simulator's root has one core and sends at most 200 MB/s, and there the new shape loses. `gracetree-sim steps --loaded`, with
`--fanout 0` against 5, takes 35,000 a second against 58,000 of 200-byte records, and 1,700 against 2,800 of 4 KB. So set `fanout` if the coordinators are that small.

A first version switched shapes above 20 hosts. Three overload tests with 24 hosts then failed, and relays had only gone from four children to three. So up to 84 hosts keep their old tree.
A site's fanout now follows its own size. With `--fanout 0`, all 15 drills held at 997 hosts, with and without sites. All 15 also held at 10,000 in three sites, with one seed:
the ten of hosts on 877d3989, and the five of the root on 348e7aa7. The latest name came after 1.42 s, and frees flowed within 0.87 s.

## Four to six wide

Starting the wide root above 84 hosts had only hidden it from the tests. They failed for reasons that belong to the shape:

| Test | 12 children | 32, the widest default | Limit | Cause |
|---|---|---|---|---|
| Records of 4 KB, a second | 1,751 | 798 | 2,000 | Each child costs the root a copy of the log |
| Writers that go through the tree, a second | 35,291 | 14,524 | 40,000 | The same |
| Bytes received by the root, for each logged | 1.44 | 2.23 | 1.3 | Each child reports on each batch |
| Slowest verdict behind a slow host | Passed | 1.08 s | 1 s | Not traced |

No pacing removes a copy, so we compared shapes again. `gracetree-sim steps --loaded` gave these:

| Hosts | Shape | Most records of 200 bytes a second | Of 4 KB | p50 at 5,000 of the former, ms |
|---|---|---|---|---|
| 107 | 12 and 3 | 34,000 | 1,700 | 24 |
| | **5 and 5** | 59,000 | 2,800 | 22 |
| 997 | 24 and 6 | 21,000 | 1,000 | 54 |
| | 10 and 10, the default before that | 36,000 | 1,800 | 27 |
| | **6 and 6**, in four levels | 51,000 | 2,600 | 27 |
| | 4 and 4, in five | 59,000 | 2,800 | 29 |

On 107 real hosts, taking turns, no shape stood out. Of 500,000 a second, 5 and 5 took 499, 361 and 408 thousand; 12 and 3 took 426, 427 and 486; 6 and 3 took 500, 407 and 415; and 6 and 2 took 399, 500 and 409.

So the wide root is withdrawn, and a fleet grows in depth once it is six wide. `root_fanout` and `fanout` still give the other shapes. Five overload tests now also run, with the same limits, on the top two levels of
the widest tree that any number of hosts gets, with no sites and with three. Four of them fail with the wide root.

They were also run once on whole trees. All five held on 107 hosts. On 997, the two tests of rate held. Two others broke the limit on the root's bytes, with 1.5 and 2.9, because each report carries a set of members.
That limit is meant to catch records sent twice, and the worse of the two held it when only requests were counted. The fifth was not run there.

**Five sites still give the root ten children.** A one-core root then misses the two rates by 1 and 4%, and receives 1.45 bytes for each. Feeding two sites through another would add a distant round trip to every change, so that is left to `root_fanout = 6`.

## A batch every 8 ms

Periods took turns on 107 hosts at 50,000 a second, three times each. A commit took about 6 ms.

| Least time between batches | Batches a second | p50, ms | p99, ms | The median agent, % of a core |
|---|---|---|---|---|
| 4 ms | 162 | 31, 34, 39 | 91, 87, 117 | 10.7, 11.7, 11.8 |
| **8 ms** | 120 | 31, 29, 31 | 132, 61, 83 | 9.4, 9.5, 9.3 |
| 12 ms | 82 | 37, 34, 36 | 110, 82, 100 | 8.4, 8.2, 8.3 |

At 8 ms the oldest record of a batch queues 2 ms longer, and its wave is 5 ms shorter, since relays have less to do. So the default, 0.1 ms for each member, now stops at 8 ms. For the same reason two commits in flight
were not built: they would shorten the queue by making more batches.

A leaf's profile on one machine is still flat. Applying has 43% of the samples, the kernel 26%, the protocol and the agent 13%, the C library 9% and TLS 6%. No function of ours has over 3.1%.

## What bounds the rate

Offered 500,000 a second, those hosts took 400,000. These are shares of a core, in percent, over 15 s.

| Host | Idle | Stolen | Agent | Readers | The rest, mostly the tunnel |
|---|---|---|---|---|---|
| The three busiest, all relays | 2 to 6 | 10 to 14 | 44 to 46 | 15 to 18 | 21 to 23 |
| The busiest leaf, whose writer took 10 more | 6 | 5 | 45 | 22 | 11 |
| A fast leaf | 48 | 0 | 28 | 17 | 6 |

The root's machine was 44% idle. So slow hosts bound the rate, and the slowest leaf is nearly as full as the slowest relay. That is why shapes differ so little, and why seating by speed would gain a tenth at most.
500,000 needs their agents to spend under 0.9 µs on a record, where they spend 1.1.

We also stopped the renewals of cached checkpoints during a flood. In alternating runs of 30 s that took 447 and 428 thousand, against 409 and 415. Caching no log either took 440 and 424. It is [an experiment](../experiments/outrun_cache/README.md).

## A raised priority

On a shared core the agent is one thread among a host's readers. In one run on 107 hosts, its loop and its applying thread switched between nice values of 0 and -10 every 3 s.

| | 0 | -10 |
|---|---|---|
| The median of each 0.1 s's slowest free, in three parts of the run, in ms | 54, 84, 77 | 47, 73, 66 |
| Taken of 650,000 a second | 460,000 | 528,000 |

So we gave the unit `Nice=-10`. The next 107 hosts were slower. Offered 500,000 a second for 60 s, they named healthy readers as stalled 11 times, and made 3% fewer reads. At 50,000 the slowest local grace period took
3.5 to 4.2 ms, and p50 was still 1.6 times the floor's. Without the priority, one run on those hosts named no reader, and its grace period took 1.8 ms. It also took only 166,000 a second against 270,000, but its commits were four times as slow.

A reader that loses its core inside a section holds every free, so the agent must not win by that much. The change is now [an experiment](../experiments/raised-agent/README.md). A milder value was not tried.
