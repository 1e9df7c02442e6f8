# Distances in the simulator

## The problem

The simulator had one distance, between any two sites. With 30 sites all 250 ms apart, release 0.7.0 took 1,225 ms at p50 and raised false alerts. No real fleet looks like that, and it rewards no choice of
seats, since every seat is equally bad. The coordinators had no distance at all, so a root apart from etcd's leader cost nothing.

## The model

- **Sites are points on a plane,** in five regions that are spaced as continents are. A table of measured round trips would be truer, but it fits only one number of sites, and it breaks the triangle inequality, so that no
  simple least time exists. The map does not depend on the seed, so that seeds can be compared. The coordinators' site is at its edge, which is the worst place.
- **A request of the store** pays for the way to the store's leader and back, and for the leader's round trip to its nearest majority. All of that is added to the answer's way. So a write takes effect a little earlier than it would,
  which no caller can tell.
- **The least time** is the writer's round trip to the root, plus the root's to a majority, plus the root's to the farthest host. It assumes that one root orders the log and decides what is in force.
  Hosts that reported straight to the writer could beat it.

A refused connection is still noticed without the distance. [A later entry](seating-by-distance.md#the-simulator-beside-real-processes) checks the model against real processes.

## Release 0.7.0

The command was `gracetree-sim measure --fleet --fanout 0 --seconds 3 --seeds 3`, on 4456271c with only the simulator's change. Cells are p50 / p99 in ms until freed, for the seed with the middle p50 and, in brackets, the worst.
Sites are `--sites 30 --farthest-site-us 125000`, and distant coordinators are `--coordinators-apart-us 10000,30000`, which are round trips of 20 and 60 ms. No run raised an alert.

| Hosts | Sites | Coordinators | Measured | Least | Ratio |
|---|---|---|---|---|---|
| 60 | 30 | Together | 520 / 619 (522 / 627) | 364 / 450 | 1.43 / 1.38 |
| 60 | 30 | Distant | 521 / 662 (540 / 660) | 384 / 470 | 1.36 / 1.41 |
| 60 | 30 | Distant, with the root apart from the store's leader | 565 / 702 (569 / 706) | 384 / 470 | 1.47 / 1.49 |
| 300 | 30 | Distant | 553 / 670 (553 / 673) | 384 / 470 | 1.44 / 1.43 |
| 1,000 | 30 | Distant | 560 / 675 (560 / 677) | 384 / 470 | 1.46 / 1.44 |
| 6 | 1 | Distant | 55 / 70 (56 / 71) | 23 / 23 | 2.4 / 3.0 |
| 6 | 1 | Distant, with the root apart | 89 / 114 (89 / 115) | 23 / 23 | 3.9 / 5.0 |
| 6 | 1 | All 60 ms apart | 124 / 159 (125 / 161) | 63 / 63 | 2.0 / 2.5 |

So on this map 0.7.0 misses the aim of 1.25 by much less than the uniform distances suggested, and the false alerts are gone. A root apart from the leader costs 35 to 45 ms. With distant
coordinators and one site, a change takes about two commits, because it first waits for the one before it.
