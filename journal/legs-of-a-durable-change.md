# The legs of a durable change

**Problem.** Two aims were missed. With one coordinator a change took 1.3 ms at the median, where twice the floor is 1.0, and [the history seemed to cost a tenth of that](where-the-time-goes.md#what-the-history-costs).
With three it took 4.7 ms, where the aim is 3. The legs had only been estimated, from a few cycles of a trace.

**Method.** [experiments/durable_path](../experiments/durable_path) has `perf` record the end of each leg, and every call that touches the disk, for each change at 50,000 a second. All runs are of af9c0d38, on 32 virtual AMD EPYC cores
that ran nothing else. The lone coordinator had 12 GB and 4,096 readers, and the hypervisor held that run up for 8 s. The three coordinators had four hosts, a million rules and 16 busy readers, and were held up for under 0.5 s.

## Each leg

Cells are means in ms. Tracing adds up to 0.15 ms in all. The last column had every member's folder in a tmpfs, so that a flush costs nothing. Its last row is one phase of 1.3 s.

| Until | One coordinator | Its slowest 1% | Three | Their slowest 1% | Three, with no disk |
|---|---|---|---|---|---|
| The host has it, after the client's gap | 0.40 | 0.94 | 0.42 | 0.55 | 0.42 |
| The root has put it in a batch, after the commit before | 0.38 | 2.65 | 1.19 | 3.28 | 0.76 |
| It is committed | 0.49 | 2.02 | 1.93 | 3.59 | 1.16 |
| The writer's host has the batch | 0.14 | 0.43 | 0.28 | 0.35 | 0.23 |
| That host has applied it | 0.14 | 0.55 | 0.20 | 0.30 | 0.15 |
| That host knows that it is in force | 0.08 | 0.26 | 0.64 | 0.94 | 0.56 |
| The client knows | 0.09 | 0.31 | 0.06 | 0.11 | 0.06 |
| **The whole, untraced: p50 / p99** | **1.28 / 4.8** | | **4.6 / 8.7** | | **3.1 / 6.5** |

Inside etcd's 1.93 ms, the first member begins to flush after 0.42, and the second 0.28 later. Its flush takes 0.49, and the answer reaches the root 0.72 after that. With no disk those are 0.37, 0.21, nothing and 0.58.

**With three coordinators, no disk could meet the aim of 3 / 6.** Free flushes leave 3.1 / 6.5. etcd spends 1.2 ms on each commit in passing it between its threads and its members, and a change waits for one and a half commits.
The rest is the client's gap, and six hops of up to 0.2 ms, which are probably mostly the waking of an idle virtual core. Only [a log without etcd](own-log.md), or threads that spin, would remove those, and the design has ruled out both.

**With one coordinator, a change is gathered twice:** in its client's gap, and again behind the flush before its own. The floor gathers it once, and has 0.51 ms. Twice that leaves 0.51 for the client's 0.40 and for the last four legs, which take 0.45.
So the aim needs a client with almost no gap, at several times the messages. [Shorter gaps](one-process-or-two.md) gained 3 to 7% when they were tried, for a fifth more CPU time. The log itself has nothing left to give: its two copies
took 0.13 to 0.20 ms in a bare loop, against 0.11 for one copy, and writing both at once with direct I/O took the same 0.13 to 0.20.

## What the history costs

We suspected that its writes put the file system's journal and writeback in front of the log's flush. **We found no such cost.** The variants took turns in phases of 4.2 s, which is about one cycle of the log's segments.

| One coordinator | p50 / p99 of each phase |
|---|---|
| As it is | 1.39 / 7.3, 1.28 / 4.5, 1.23 / 4.8 |
| The history is neither written nor flushed | 1.33 / 9.4, 1.25 / 4.9, 1.32 / 3.6 |
| It is written in steps of 32 KiB, and not flushed | 1.63 / 8.8, 1.22 / 5.9, 1.26 / 3.4 |
| Neither it nor the host's cache is written | 1.29 / 5.0, 1.26 / 4.8, 1.21 / 3.2 |

Those phases differ by more than the 5% that is allowed, so they rule out only a large cost. Two other measures are finer.

- **The trace.** Of the slowest 1% of changes, under 0.5% overlapped a flush of the history, and 4% one of its write-outs. Changes that slow would overlap a write-out 3% of the time by chance. The host's cache stood out more, with 10% against 2%.
- **A bare log.** Its flushes ran over by 1 to 2 ms in each second, whether or not a neighbour wrote as much as the history does, in steps of 45, 225 or 900 kB. Replacing an index cost about 1 ms, and the history does that once in 2 s. That is 0.05% of the time.

The earlier figures of 1.30 / 4.4 against 1.18 / 2.5 came from one run with phases of 0.4 s, and did not repeat. A third variant of that run had the history too, and 1.23. We take the difference for noise, or for the phases falling in step with
the making of segments, but cannot show which. So the history's writes were left as they are. This disk's ext4 has no journal, and its flush takes only 0.1 to 0.3 ms. On a slower disk the history may well cost more.

## Attempts with three coordinators

Each cell has phases of 1.3 or 1.5 s. None gains more than the phases differ, and none was kept. [An earlier entry](shorter-commits.md) has more.

| Variant | p50 / p99 |
|---|---|
| As it is | 4.58 / 8.7, 4.62 / 8.2, 4.78 / 10.5 |
| No history | 4.72 / 10.8, 4.26 / 8.4, 4.68 / 8.4 |
| No history or host's cache, and the archives written once a second | 4.68 / 9.0, 4.59 / 8.6, 4.81 / 8.9 |
| The batch goes to the children before the next commit starts | 4.71 / 9.2, 4.55 / 7.9, 4.87 / 12.1 |
| etcd takes a snapshot every 2,000 entries, and flushes its database once a second | 4.64 / 8.4, 4.30 / 8.7 |
| That, with no history or cache, and rare archives | 4.38 / 10.6, 4.75 / 12.7 |

As it is, 80% of the slowest changes overlap a flush of some etcd's database, against 33% of all. But the fifth variant has a third fewer of those flushes, and the same tail. Five coordinators were not profiled.

## The CPU time of overlapping commits

These are single runs of `bench/day/run calm --hosts 4 --calm-s 3 --apart-ms 20`. The times are of the healthy wait.

| Gap between commits | p50 / p99 | The coordinators' cores |
|---|---|---|
| 2 ms, as it is | 26.2 / 43 | 2.8 |
| 2.5 ms | 26.7 / 43 | 2.6 |
| 2.5 ms, with `GOMAXPROCS=2` | 27.1 / 49 | 2.5 |
| 5 ms | 28.6 / 48 | 1.8 |
| One commit at a time: 0.7.0, [earlier](shorter-commits.md#coordinators-apart) | 42 / 66 | 1.0 |

The CPU time follows the number of commits, at about 1.1 ms for each on each coordinator. So it **cannot be won back for nothing**: a third of a core on each coordinator buys 2.4 ms. The gap stays, since the time of a change is the main job.

### Repeats that overtook each other

On busy cores a write overtook another about three times a second. The root then sent its dozen pending writes again at once, and those often overtook each other, for several round trips. Repeats are now joined into one write.
The overtaken writes have mostly taken effect by then, so the first overtaker begins a write of its own.

| 20 ms apart: p50 / p99 | Each write is repeated alone | All are joined | **They are joined from the overtaker on** |
|---|---|---|---|
| The simulator, with three writes in ten open to overtaking: until accepted | 58 / 245 | 42 / 73 | 35 / 71 |
| Real processes on four busy cores, in turn, at 5,000 a second: the healthy wait | 36 / 173, 43 / 148, 36 / 133 | | 34 / 82, 33 / 75, 26 / 40 |

The first column's real runs also logged a line for each commit. The CPU time did not fall. This was not timed on a quiet machine, where overtaking is rarer.
