# Where the time goes

The main job replaces 50,000 rules a second. This entry sets its time beside the least that the hardware could need, and says where the rest goes.

## Method

`bench/day/run PREFIX --steps calm profile` ran on 32 virtual AMD EPYC cores that ran nothing else. Times are in ms from when a change was due, as p50 / p99.

**The limit** is measured, by bare programs that do only what no design can avoid, on the same machine and disk. For one host, that is one flush of whatever has arrived, the replacements, and a grace period.
For three coordinators, it is a flush on two of three disks and a message to every host and back, over TLS, with no table, readers or recovery. Those programs are outside this repository.

## Release 0.7.0

| | One host, 12 GB, 4,096 readers | Three coordinators, 6 hosts | Three coordinators, 100 hosts |
|---|---|---|---|
| **Until in force** | 1.45 / 4.5 to 5.3 | 5.65 / 9.8 | 14.8 / 62 |
| **The limit** | 0.51 / 3.0 | 0.96 / 1.46 | 7.8 / 12.5 |
| The first host has it | | 4.7 / 8.5 | 10.7 / 20 |
| Half of the hosts have it | | 4.9 / 8.7 | 12.5 / 23 |
| 90% have it | | 5.2 / 9.2 | 13.6 / 31 |
| The last has it | | 5.2 / 9.2 | 14.5 / 48 |
| The writer has its verdict | 1.44 / 4.5 to 5.3 | 5.0 / 9.0 | 12.7 / 25 |
| Commits a second; a flush | 800; 0.52 / 3.8 | 530; 0.57 / 1.5 | 172; 0.84 / 2.2 |

With 6 hosts, 83% of the time passes before any host has the change. Only 1.7 of those 4.6 ms overlap a flush, and etcd's leader spends 1.9 ms of CPU time on each commit. The slowest 1% overlap flushes for 4.8 ms, so they are late because of the disk.

## 7458d7ee

| | One host, 12 GB, 4,096 readers | Three coordinators, 6 hosts |
|---|---|---|
| **Until in force** | 1.36 / 6.1, 4.0 / 28 and 24 / 193 | 6.3 / 10.6 under perf, and 5.8 / 10.1 without |
| **The limit** | 0.61 / 6.1, 0.56 / 2.8 and 0.86 / 10.4, each straight after | 0.96 / 1.46, from the machine above |
| 0.7.0, in turn | 2.8 / 13, 2.4 / 11 and 2.7 / 11 | 5.7 / 10.5 without perf |
| The first host has it; half | | 5.3 / 9.0; 5.5 / 9.2 |
| 90% have it, which of six is the last | | 5.8 / 9.8 |

The one-host runs came straight after floods of changes, and the hypervisor held them up for 4 to 15 s. Even 0.7.0 took twice its usual time. So they were repeated with no floods before them, with one phase of 5 s soon after the load and another 18 s later.

| Run | The hypervisor's delay, s | 7458d7ee | Its floor | 0.7.0 | Its delay, s |
|---|---|---|---|---|---|
| 1 | 0.5 | 1.18 / 2.8, 1.25 / 3.3 | 0.54 / 1.9, 0.53 / 1.8 | 1.62 / 6.2, 1.44 / 3.5 | 1.3 |
| 2 | 19 | 4.0 / 16, 2.3 / 11 | 0.97 / 8.9, 0.62 / 6.3 | 2.2 / 9.8, 3.8 / 15 | 10 |
| 3 | 7 | 2.9 / 17, 1.62 / 6.7 | 0.47 / 1.8, 0.48 / 2.2 | 2.1 / 9.1, 2.6 / 36 | 9 |

Both releases' times follow the hypervisor's delay. The calm run is 2.3 times its floor at p50, and 1.6 times at p99. The run of 24 / 193 did not come back, and is not explained.
In two runs the new code's first phase was slower than its second, which was never so by as much for 0.7.0 at p50. So work that follows a load is still a suspect.

There is no valid split of the threads' time at 12 GB, because the one profile at that size had a bug in its attribution. With 25,000 rules on a busy machine, 0.7.0's committing thread spent 65% of its time on disk, 16% computing and 8% sending.
At 12 GB a verdict came as late as the change was in force, so the commit takes all the time, and the grace period none.

With 6 hosts, these are the shares of one core, in per cent. The rest is waiting for a message or a timer.

| Thread | Computing | Sending | On disk | Waiting for a core |
|---|---|---|---|---|
| etcd beside the root, all threads | 81 | 16 | 35 | 76 |
| Another etcd | 45 | 6 | 28 | 41 |
| The root's loop; its committing thread | 28; 7 | 21; 5 | 0 | 7; 7 |
| A writer's agent | 27 | 22 | 0 | 5 |
| A relay's two threads | 18 | 8 | 0 | 9 |

**What stands in the way is the commit.** It is six times the limit, because etcd's leader spends 2.1 ms of CPU time on each of 470 commits a second, and 0.66 ms on the flush. Of the 5.2 ms before any host has a typical change, 2.1 overlap a flush.
In the slowest 1%, 5.0 of 9.5 ms do, so slow flushes explain two thirds of the tail. The wave takes 0.5 ms, and no host is the last more often than 29% of the time.

The highest rate with two clients had also fallen by half. [The clients' window was the cause](fair-queues.md#two-floods-halved-each-others-rate).

## One host, hop by hop

This is d7c4ac26 at 50,000 changes a second, with a million rules on three busy cores. The steps are read from a few cycles of a trace of system calls, which itself adds a little to each.

| Step | Thread | µs |
|---|---|---|
| Half a cycle, which the client's gap sets | | 240 |
| Sending, and waking the host | The client's | 30 to 50 |
| Numbering the records, encrypting, and waking the coordinator | The host's applier | 80 to 130 |
| Decrypting, making the batch, and two writes | The coordinator's committer | 60 |
| The flush: 165 for the data, and 120 for the disk's cache | The same | 285 |
| Checking the file's name, sending, and waking the host | The same | 55 to 80 |
| Decrypting, applying 25 changes, and the grace period | The host's applier | 80 to 160 |
| Waking the client | The client's | 15 to 35 |

That adds up to about 0.95 ms. The median was 0.99, and the floor's 0.46. The floor is one and a half flushes, so the aim leaves 0.46 ms for four wake-ups, four passes through TLS and the work between them. The profile of that work is flat.

These variants took turns in 25 phases of 0.1 s each, with the patch in `experiments/flow_variants`. Identical variants differed by up to 0.1 ms in a shorter trial, so **none shows a gain**, and none was kept.

| Variant | p50, ms |
|---|---|
| As it is | 1.05 |
| The client sends at each receipt | 1.28 |
| A client's gap of 100, 200 or 300 µs, with none at the host | 1.11, 1.11, 1.07 |
| Both copies written at once, with direct I/O | 1.05 |
| No check of the file's name | 1.00 |
| No writes to the history or the host's cache | 1.05 |

Spinning in place of the two agents' wake-ups might save 0.15 ms, for most of another core. It was not built, since no thread may spin while it has no work.

## What the history costs

The history's writes were switched on and off between the phases of the 12 GB job, with 4,096 readers on 32 cores. Pairs are the medians of the phases' p50 and p99, in ms until in force.

| The hypervisor's delay, s | Phases of each | With the history | Without its writes | The floor |
|---|---|---|---|---|
| 2 | 12 of 0.4 s | 1.30 / 4.4 | 1.18 / 2.5 | 0.51 / 1.1 |
| 18 | 9 of 0.8 s | 1.83 / 7.0 | 1.56 / 5.1 | |
| 103, 124 and 71 | 10 of 0.8 s | 3.9 / 19, 12 / 54, 27 / 58 | 5.7 / 27, 17 / 48, 22 / 58 | 2.8 / 35, 18 / 54, 0.49 / 1.4 |

In the calm run the history cost 10% at p50, where 5% is allowed, and far more at p99. A third variant of that run, with the history and without the check of the name, had 1.23 / 4.4.
The cause was not found, and [a later run](legs-of-a-durable-change.md#what-the-history-costs) showed no such cost. Writing it in steps of 32 KiB or 8 MiB, in place of 256 KiB, gave 1.62 / 6.6 and 1.59 / 7.1 in the second run. On another disk, flushes that overlapped the history's took 0.50 ms against 0.33, but were only 0.4% of all.

In the calm run, reads during the changes were 98.3% of those in the idle phases between them, and in the second run 99.1%. In the last three they were 94 to 99%.
Those three show that the median can reach tens of milliseconds with no history at all, when the hypervisor takes the cores. That probably explains the earlier run of 24 / 193 too.

## The question for separate machines

A hundred hosts on 32 cores wait for each other's cores, and share one clock interrupt, one memory bus and one disk. So a local run cannot say which hosts are last
in a fleet, or why. It also cannot say whether a healthy wait leaves out healthy hosts that lose time to other tenants. About 110 machines with one core each are the fewest
that give the tree its third level with real links. Eight machines first rehearsed the scripts.

## On 110 machines

Three coordinators had four virtual cores each, and 107 hosts one. Round trips took 1.5 to 2 ms, so a host's time is known to about 0.8 ms. Eight hosts wrote 50,000 changes a second to 50,000 rules, and each host had one light reader.
The releases took turns three times, and this is the run of each with the middle p50. The limit is `gracetree-bench-floor`, run between them: a flush on two disks and a wave down a tree of fanout 10, every 5 ms.

| | 0.7.0 | f3b705af |
|---|---|---|
| **Until in force** | 34 / 93 (worst run 37 / 156) | 34 / 110 (worst run 53 / 276) |
| **The limit** | 26 / 142, 25 / 96 and 29 / 116 | The same runs |
| The first host has it | 16 / 27 | 17 / 27 |
| Half have it | 19 / 31 | 20 / 32 |
| 90% have it | 21 / 37 | 22 / 40 |
| The last has it | 28 / 82 | 28 / 96 |

This is the share of one core, in per cent, from perf and the scheduler's counts, in f3b705af's first run. The rest is waiting for a message or a timer. Release 0.7.0's coordinators and writers differed by at most 11 points.

| Thread | Computing | Sending | On disk | Waiting for a core |
|---|---|---|---|---|
| etcd beside the root, all threads | 36 | 5 | 39 | 48 |
| The root's loop | 17 | 8 | 0 | 12 |
| A top relay's two threads | 17 | 4 | 0 | 38 |
| A leaf's agent | 7 | 1 | 0 | 4 |
| A writer's agent; its client | 17; 9 | 4; 2 | 0 | 28; 46 |

**Up to the 90%, machines mostly wait.** Of 21 ms, 16 pass before any host has the change. The root commits 166 times a second, with flushes of 2.3 ms, so a change waits for its writer's turn to send, for the next batch, and for the commit.
The floor's commit takes 4 ms of its 26, and its wave is slower than ours.

**The last are last because other tenants took their core.** In the slowest 1% of changes, 90% of the hosts had the change after 29 ms and the last after 105. The middle host lost 0.2% of its time. One host lost 34 to 39%
in each of the last five runs, and was last in 16 to 31% of the changes. So the fleet is within 1.3 times its limit at p50, and its tail is the machines'.
