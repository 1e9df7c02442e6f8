# Where a free's time goes across machines

## Problem

At 110 one-core machines p99 retire-to-free was 178 to 237 ms, 5 to 13 times the bare wave's against a target of 2.5.
The guesses were that busy readers kept agents off their cores, and that applying was slow.

## Method

A temporary build wrote a timestamp at each stage on every machine. Hops were timed by taking each link's quickest trip
down and up as equal, so clocks need not agree. The machines are those of [earlier-figures.md](earlier-figures.md#the-fleet), under the
day load with 8 writers seated at the top of the tree. Runs last 7 or 8 s, so p99 is close to a run's worst pause, and
runs of one setting differ by up to a factor of 2.

## The profile

p50 / p99 in ms, one run a column. The first already has the classifier's batched apply.

| Stage | 30 machines, before | 30, two children of the root | 30, also one wave at a time | 107, the same |
|---|---|---|---|---|
| Commit | 7.7 / 40 | 4.2 / 9 | 5.6 / 12 | 4.9 / 10 |
| Wave, from sent until complete | 8.0 / 36 | 7.7 / 32 | 9.5 / 14 | 11.4 / 27 |
| ... a hop down from the root | 1.6 / 23 | 0.8 / 3 | 0.9 / 2 | |
| ... a hop up to the root | 1.2 / 26 | 0.8 / 4 | 0.8 / 3 | |
| ... a hop down from a relay | 1.5 / 4 | 1.1 / 3 | | 1.4 / 3 |
| ... a leaf: until its apply starts | 0.2 / 0.7 | 0.1 / 0.7 | | 0.2 / 0.6 |
| ... its apply | 0.2 / 1.8 | 0.1 / 0.7 | | 0.4 / 1.1 |
| ... its grace period | 0.04 / 1.0 | 0.03 / 0.9 | | 0.2 / 0.9 |
| From complete until the next commit starts | 3.7 / 37 | 2.3 / 7 | 0.0 / 0 | 0.0 / 0.3 |
| Commits a second | 83 | 190 | 64 | 58 |
| Retire-to-free | 56 / 138 | 31 / 59 | 37 / 54 | 41 / 92 |

Both guesses were wrong. A leaf takes under a millisecond from a batch's arrival to its report. Every long tail touches
the root's machine, and its trace shows why: it stood still for 20 to 25 ms once in every 100 ms, even between two
steps of one thread. Its kernel counted about a second of stolen time in a run, when no other machine counted any. That
fits a hypervisor's quota of one core, which the packets and disk writes made for the machine also draw on.

So the scarce thing is the root's packets and commits, and a root that commits whenever it can spends them all. The
second column was a lucky run: with a deeper tree and the same pacing, p99 ranged from 59 to 277 ms, stolen time and all.

## What changed

| Change | Why |
|---|---|
| The root has two children, not `fanout` | Fewer packets on the machine that runs etcd |
| A batch starts when the last wave returns | A third of the commits, and the "freed" record waits for none |
| Relays send submissions with their reports | They arrive just as the next batch is cut. p99 was 51 to 60 ms in five runs of six, and 97 and 277 without it |
| A busy client gathers for 4 ms, not 0.5 | It woke itself and its agent up to 3,000 times a second for records that the agent then held |
| Keepers get the log every 50 ms, and apply it at low priority | No wave waits for them, and a checkpoint's scan delayed commits |
| Each level's seats are dealt evenly | Six of the eight writers had sat under one relay |
| A relay's frames leave before its applier wakes | On one core the applier could go first |

Two runs without riding submissions are thin evidence, and the worse of those, like the sixth run with them (155 ms),
overlapped a copy of files to the machines. The last four rows were not measured one by one.

## What did not help

| Tried, at 30 machines | Result |
|---|---|
| Nice -10 for the event loop and -5 for the applier | About 2 ms off the median, nothing off the tail, and it needs privilege. Dropped |
| etcd with less garbage collection, rarer backend commits or two threads | Within the spread of runs |
| The root on a coordinator that does not lead etcd | No stolen time, but a commit takes 7.3 ms for 5.7. Fewer commits cure the same thing |
| One child of the root | 57 / 116 ms, in one run |
| Clients gathering for 2 ms | The top relay's machine is throttled instead: 55 / 100 ms |

## What limits it now

At 91 machines the median is 47 ms and p99 about 73, against 7 and 13 for the bare wave: **5.6 times, not 2.5**. The
target would be 33 ms there. By the last column, a record that meets no pause at all takes:

| Part | ms |
|---|---|
| Gathering, and its turn: half a cycle on average, a whole one at p99 | 10 to 20 |
| Up to the root and, at the end, down to its host | 6 |
| Two commits, each a round trip and a disk flush on two machines | 10 |
| The wave | 11 |

The last three come to 27 ms by themselves, and the bare wave pays only the last. Shortening the turn takes more commits,
which the root's one core cannot afford: see [tree-shape-and-pacing.md](tree-shape-and-pacing.md). Dropping the second
commit from the path saves 5 ms: see [commit-before-wave.md](commit-before-wave.md). Coordinators with more cores were not
tried, and are the first thing to try.
