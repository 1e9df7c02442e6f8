# The fleet beside 0.5.0, and on 500 machines again

These runs answer [the fourth round of questions](fleet-questions.md#the-fourth-round). Those on shapes, periods and the rate are [with the tree](tree-shape-and-pacing.md#four-to-six-wide).
**1,000 machines were asked for once, and refused:** "clusters of more than 500 nodes are not available now; ask for fewer, or continue without one". Three clusters took 32, 53 and 168 core-hours.

The build is 0dbd8b96 with the rule of 23dcedb4. The other fixes after 0dbd8b96 have not run on separate machines, and two of them change flow control: 37ef8950 and 61f3ed86.
Pairs are p50 / p99 in ms. No run had a violation, a wrong answer or a lost free.

## 110 machines

The floor and the two releases ran in turn. 0.5.0's times are until the free, which for this release is within 4 ms of the time until in force. Rates are thousands taken of 500,000 a second, over 15 s.

| Build | At 50,000 a second | 0.5.0 | The floor | Rate | 0.5.0's |
|---|---|---|---|---|---|
| 0dbd8b96 | 46 / 131, 35 / 85, 73 / 212 | 40 / 108, 77 / 847, 45 / 134 | 30 / 193, 17 / 46, 30 / 100 | **109, 132, 111** | 252, 123, 226 |
| With 23dcedb4's rule | 38 / 182, 35 / 82, 37 / 80 | 46 / 206, 47 / 187, 48 / 132 | 28 / 98, 23 / 82, 26 / 70 | 314, 320, 330 | 236, 266, 249 |

In the second row the median agent took 11.6 to 11.7% of a core at 50,000, and 0.5.0's 13.3 to 14.0. These machines were slow: e05231f2 took 288,000 here, and much the same code 400,000 on the first cluster.

**The first row found a regression.** Readers on [a contended core](contended-cores.md) had stopped yielding to their writer. On the slowest hosts four readers then kept 43% of the core and the agent 33%, where they had had 23 and 52.

| Single runs of 10 s | Rate | Million reads a second, of 214 |
|---|---|---|
| 0dbd8b96 | 115 | 214 |
| Long turns again | 131 | 214 |
| Always yield | 354 | 205 |
| Both | 338 | 206 |
| **Yield if the last wait for a turn was under 4 ms** | 329 | 207 |
| Under 16 ms; under 60 | 300; 325 | 206 |

## 500 machines

| Round | gracetree | The floor, 10 and 10 | The floor, 24 and 6 | Our mean queue, commit and wave | The median agent |
|---|---|---|---|---|---|
| 1 | 55 / 201 | 34 / 104 | 31 / 112 | 8, 6, 43 | 9.3% |
| 2 | 63 / 212 | 51 / 589 | 44 / 324 | 9, 6, 51 | 9.1% |
| 3 | 58 / 696 | 34 / 109 | 36 / 168 | 9, 7, 46 | 8.7% |

Our wait is half [the last one](fleet-on-500-machines.md), but the floor's fell further, so the machines may explain it all. The medians are 1.7 and 1.9 times the better floor's, which misses 1.5.
Of the 24 ms between them at p50, about 5 are the store and the wait for a batch. The rest is the wave. Ours has four levels to the floor's three, and TLS, real applying and a grace period on each host. Their shares were not measured.

## Hosts away

Sites were 20 ms apart, with `reclaim = "host"`. Every victim was a relay. Cells are the healthy hosts' p50 / p99 / slowest, and each column is one run.

| Phase | 110, three away | 500, five away |
|---|---|---|
| No fault, for 30 and 45 s | 70 / 136 / 239 | 87 / 193 / 286 |
| Hosts lose power, are cut off or get 2 Mbit/s | 73 / 1,443 / 1,991 | 111 / 1,594 / 1,797 |
| They stay away, for 100 and 300 s | 73 / 141 / 227 | 95 / 310 / 765 |
| The root loses power | 78 / 679 / 833 | 96 / 646 / 842 |
| A gateway does | 81 / 1,309 / 1,460 | 124 / 1,141 / 1,332 |
| All return | 92 / 340 / 510 | 105 / 721 / 1,085 |
| Refused | 0 of 11.5 million | 0 of 23 million |

At 500, p99 with hosts away is 1.6 times the calm phase's, which misses 1.5. No report was made in those 300 s. The three rounds above had no faults, and p99s of 201 to 696, so a short calm phase may be the cause.
We cannot tell, because that run's timeline was not fetched before the cluster was given back.

No untouched host was reported, where eleven were the last time. So this run may not have needed [the pace of the lead](pace-of-the-lead.md), and is no proof of it.

**The capped host was never reported,** as silent or as slow, at either size. The healthy wait did leave it out.

The root was also paused with its etcd seven times on the 110, so that no peer got a reset. The slowest waits were 728, 758, 764, 815, 858, 932 and 953 ms. etcd's logs were not kept, so we do not know whether a tie was broken.

The benchmark gives the hosts beside the coordinators no site. So the root had 8 children at 110 and 10 at 500, [as with five sites](tree-shape-and-pacing.md#four-to-six-wide).
