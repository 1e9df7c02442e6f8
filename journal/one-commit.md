# One commit, overlapping waves and direct writers

This reverses the choices in [commit-before-wave.md](commit-before-wave.md), and the pacing in
[tree-shape-and-pacing.md](tree-shape-and-pacing.md).

## The problem

On 107 one-core hosts at 50,000 replacements a second, the floor took 23 / 53 ms (p50 / p99) and the tracker 83 / 212. Hosts
were two thirds idle, and only 33 batches a second were committed. So the time was waiting: for the last wave, for relays
on the way up, and for a second commit.

## What each change gains

`gracetree-sim steps --loaded --update-bytes 17 --fanout 8 --seconds 2`, three seeds, which differ by at most 2 ms. The model is
in [flow-control.md](flow-control.md). Cells are p50 / p99 in ms.

| | One wave at a time | Up to eight |
|---|---|---|
| 0.3.0 | 42 / 65 | |
| Relays hold submissions for 9 ms at most, not 40 | 39 / 55 | 31 / 40 |
| And writers send straight to the root | 36 / 47 | 29 / 36 |
| And hear at once what is complete | 30 / 41 | **23 / 29** |

Overlapping gains most, because it shortens both the wait for a turn and the wait for the batch that carries "freed".

## Timed or self-clocked

| Pacing | 50,000 a second | Batches a second | 400,000 a second |
|---|---|---|---|
| Self-clocked, one wave | 31 / 41 | 56 | 111 / 157 |
| Self-clocked, two | 26 / 36 | 116 | |
| Self-clocked, four | 23 / 29 | 235 | |
| Timed, 10 ms | 26 / 33 | 100 | |
| Timed, 4 ms | 23 / 29 | 238 | 48 / 69 |
| **4 ms while fewer than eight are open** | 23 / 29 | 238 | 48 / 69 |

For the same number of commits the two kinds are alike, now that no record waits for a second batch. The default is timed
while all is well, and slows down when waves stop returning, since a relay that is short of CPU for frames has no other relief.

## Through the tree or directly

| Writers | All through the tree | 16 directly | All directly |
|---|---|---|---|
| 8 | 31 / 40 | 23 / 29 | |
| 107 | 41 / 50 | 43 / 54 | 536 / 709, and the rate is missed |

A direct writer costs the root two or three frames a batch, so their number is capped, and the rest use the tree. Both ways stay in the
product: `direct_writers = 0` is the first column. The root acknowledges a commit directly only when a quarter of the credit
has been used, since at a normal load that frame would buy nothing.

## On machines

107 one-core hosts, some with a tenth of their time stolen, and four-core coordinators; 50,000 a second on a 128 MB table, half
changing the match; one run each. The floor took 28 to 34 / 74 to 177 ms. p99 was 190 to 460 ms in every row, and was set by stalls of
single appliers, so only medians are compared. The last column is what was accepted of 500,000 a second.

| Fanout, root's fanout | Otherwise | p50, ms | Accepted |
|---|---|---|---|
| 8, 2 | | 49, 61 | 188,000 |
| 10, 10 | 5 ms batches | 42 | 199,000 |
| 5, 5 | | 40 | 233,000 |
| 4, 4 | | 49 | 191,000 |
| 3, 3 | | 45 | 189,000 |
| 5, 5 | 8 ms batches | 55 | 212,000 |
| 5, 5 | Self-clocked, one wave | 81 | 223,000 |
| 5, 5 | No direct writers | 87 | 204,000 |

The ranking is the simulator's, but self-clocking and the tree cost twice as much as it said. Shape hardly matters to the median.
At the high rate, the wide trees' waves took 250 ms of which applying was under 50, so they were short of bytes; in the narrow
ones applying took 185. The default is therefore the narrowest tree that has three levels: 5 at this size, and 10 at 1,000.

The wider root has a price where the root's machine has one core and carries bulk. On three such hosts, offered 12 MB/s of 4 KB
records, the tracker accepted about 60% of what 0.3.0 did on other machines, at a third of the wait. That run also had the
keepers' pacing fault in flow-control.md. In the simulator, with four hosts, 0.3.0 takes 2,430 records a second, the new default
2,000, and `root_fanout = 2` 2,350. So the width explains a fifth, and such a cluster should set that key.

Three things were not built:

- **Several trees in turn.** Applying, not relaying, bounds the narrow tree.
- **Hashes through etcd.** Its leader used half a core at every rate, and a commit took under 20 ms of a flood's 700.
- **Two commits in flight.** A commit takes 7 to 8 ms, so a record waits under 4 for its turn on average, and this would save
  half of that. It would double the batches, which a leaf pays for, and etcd's CPU.

etcd's leader spent 3.9 to 4.3 ms of CPU on a commit with `GOGC=800`, with a snapshot every 1,024 entries in place of 64, and with
compaction every 5 s, as without them (one run each, on a crowded machine). Over half was in the kernel, mostly switching threads.

## Expedited requests

They used to start a batch at once. With overlapping waves a flood of them would run the root flat out, so only one in 1.5
intervals does. Once in two intervals changed nothing at all, since that falls in step with the timer.
