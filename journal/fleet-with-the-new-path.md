# The new path and `reclaim = "host"` on 110 machines

[The questions](fleet-questions.md) were written first. This run answers those that need only 110 machines, for commit 0066a4e4.
It took 25 core-hours. There were three coordinators of four cores and 107 hosts of one, all virtual, with a round trip of at least
2 ms through tunnels that use each machine's own core. Processors differ by up to a factor of two. Each host ran the shipped agent and
2 million checked reads a second. Eight writers made 50,000 replacements a second, half with a new match. No run had a violation
or a wrong answer. 0.5.0 was not run, so the only comparison is with the floor. Pairs are p50 / p99 in ms, until in force.

## The usual load

The runs took turns, in this order, for 15 s each, on a table of 512 MB.

| Floor | gracetree | A leaf's agent |
|---|---|---|
| 30 / 101 | 49 / 195 | 14.8% of a core |
| 30 / 75 | 45 / 131 | 13.2% |
| 23 / 71 | 44 / 138 | 13.0% |
| | 49 / 231, with a profiler on one leaf | 13.1% |

The medians of the three pairs are 1.5 and 1.8 times the floor's, where the target is 1.25. Release 0.4.0 had 2.0 and 1.6, on other machines.
We had hoped that the path that was made for one host would help here too. It does not show: a fleet's time is in the tree.

| Stage, in the third run | gracetree, mean | Floor, p50 |
|---|---|---|
| Waiting at the root for the next batch | 5.6 | About 2.5, half its period |
| The commit | 4.8 | 2.6 |
| The wave, down the tree and back | 31 | 13 |
| Of that, the slowest host's applying | 7.5 | |

On a leaf, the thread that applies took 9% of the core in our own code, in a sample of 3 s during which the host also fetched a checkpoint.
That is over 1 µs for an edit, where the floor spins for 0.5. A second profile, on 128 MB with huge pages, was flat: no function had over 0.5%
of the core. The first were the search by number, allocation, the replacement itself and the sieve. Our guess is cold caches, since a
batch has only 300 edits and readers run between batches.

## The highest rate

Offered 250,000 a second, the fleet took 228,000 at 440 / 948. Offered 500,000 for 60 s, it took 196,000 at 352 / 906, and refused
the rest, so the run failed its own check of the rate. The floor carried 474,000, but at 142 / 1,638, so the slowest machine was near its limit even with no table.
No typical agent was busy: the median leaf took 25% of its core, the busiest host 42%, and the busiest coordinator 46% of one. The slowest host took
32 ms to apply a batch of about 5,000 edits, and the pace follows that host.

## Hosts away, in three sites

The sites were 20 ms apart, with `reclaim = "host"` and 128 MB. This is one run. One host was killed and one paused, and both stayed away for 130 s.
The rate fell by an eighth, one writer's share, while they were away. Nothing was refused, and three hosts were left out, as many as had faults.

| Phase | Healthy hosts, p50 / p99 | Slowest |
|---|---|---|
| No fault | 66 / 138 | 224 |
| The 10 s in which the two hosts fail | 66 / 1,342 | 1,451 |
| The next 90 s | 64 / 129 | 196 |
| The root is killed too | 66 / 528 | 678 |
| A site's gateway is killed too | 70 / 780 | 931 |
| All return and catch up | 68 / 189 | 326 |

*In force* waited for the absent hosts throughout, up to 132 s. Slow and cut-off hosts, five whole minutes, and 1,000 machines were not run.
