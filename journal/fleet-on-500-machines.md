# The fleet on 500 machines

These runs answer [the third round of questions](fleet-questions.md#the-third-round). **1,000 machines were asked for and refused**, since no more than 500 were available. So this release has not run on 1,000.
Six clusters took 288 core-hours, of which the 500 took 206. Coordinators have four virtual cores and hosts one, through which their packets are tunnelled. Pairs are p50 / p99 in ms.
No run had a violation, a wrong answer or a lost free.

## 110 machines

Three sets of machines differed by more than any two builds did.

| Set | Build | At 50,000 a second | The floor | Taken of 500,000, in thousands |
|---|---|---|---|---|
| A | 0d15ae1d, set to [the new shape](tree-shape-and-pacing.md#a-wide-root-and-narrow-relays) | 31 to 48 / 95 to 208, in ten parts of one run | 29 / 87, some minutes earlier | All, for 40 s, at 241 / 562 |
| B | The new shape, and [a raised priority](tree-shape-and-pacing.md#a-raised-priority) that was then withdrawn | 40 / 136, 45 / 129, 42 / 134 | 26 / 95, 28 / 146, 26 / 91 | 270, with false stall reports |
| B | f8e6f945 | 75 / 445 | 33 / 106 | 166, where the floor took 493 at 226 / 702 |
| C | **3665a678** | 47 / 109, 49 / 136, 44 / 96 | 31 / 265, 41 / 124, 41 / 109 | 326, 383, 392 |
| C | 0d15ae1d, in turn with that | 51 / 157, 55 / 166, 42 / 155 | The same | 373, 363, 374 |

In the third row a commit took 13 ms where the second had 4.7, and we feared a regression. Eleven machines then carried 500,000 a second, but with commits of 8.7 ms at 50,000, which settled nothing.
On set C the old build's commits took 6 to 13 ms and the new one's 9. So the machines are the likely cause.

On set C the median p50 is 1.16 times the floor's, within the target of 1.25. That is because the floor was slow there, so we do not count the target as met. Only its default shape ran on that set.

## 500 machines

The build was 3665a678. Each host had the share that it would have among 1,000: four readers and 2 million reads a second.

| Round | gracetree | The floor, 10 and 10 | The floor, 24 and 6 | Our mean queue, commit and wave |
|---|---|---|---|---|
| 1 | 121 / 487 | 69 / 260 | 65 / 304 | 12, 6, 134 |
| 2 | 106 / 654 | 93 / 387 | 88 / 391 | 11, 7, 92 |
| 3 | 127 / 415 | 100 / 495 | 102 / 245 | 12, 6, 119 |
| With the script's two shares doubled: 4,096 readers, and 1.97 billion reads a second | 107 / 508 | | | 13, 11, 89 |

## The profile and the roofline

**Roofline.** A submission's trip, half a batch period, a flush of 4 ms, three round trips of 2 ms and 0.4 ms of applying come to about 15 ms, at either size. At 500 even the floor takes four to seven times that.

The reason is stolen time. It was sampled on every host, every 10 s, during the run with hosts away. The median host lost 2% of its time, 31 hosts lost over a quarter, and in every sample some host lost 52 to 73%.
Each wave waits for that host. Doubling every host's reads made no visible difference, and nor did the shape of the tree. On set A, a tree with no relays still had waves of 30 ms, and no machine had a TCP timeout in 15 s.

What remains of our own is the store, about 12 ms more than the floor's at 500, and the work that a stalled host must make up. It has its readers' debt, real applying and a grace period, and the floor has none of those.

**The agent.** A host's profile at 50,000 a second is still flat. Our code has 42% of the samples, the kernel 36%, TLS 11% and the C library 10%. Half of the kernel's is switching threads, and no function of ours has over 2.3%.
With only 88 batches a second and no relaying, the median agent took 8.0% of a core. So fewer batches alone do not reach 7%, as [the earlier roofline](fleet-second-profile.md#a-hosts-agent) said.

Seating hosts by their measured speed was not built. On set A the last host to answer changed every few seconds.

## Hosts away

Sites were 20 ms apart, with `reclaim = "host"`. Cells are the healthy hosts' p50 / p99 / slowest, and each column is one run. The faults were made within 2 to 6 s.

| Phase | 110, c634c323, three away | Set A, six away | Set B, five away, raised priority | 500, five away |
|---|---|---|---|---|
| No fault | 81 / 180 / 263 | 75 / 149 / 198 | 88 / 206 / 326 | 197 / 730 / 1,014 |
| Hosts lose power, are cut off or get 2 Mbit/s | 84 / 2,785 / 2,981 | 85 / 1,694 / 1,845 | 102 / 1,913 / 2,066 | 281 / 1,611 / 1,929 |
| They stay away, for 280, 120, 40 and 300 s | 80 / 199 / 1,506 | 71 / 151 / 475 | 96 / 386 / 587 | 199 / 1,225 / 2,128 |
| The root loses power | 79 / 730 / 902 | 82 / 621 / 827 | 92 / 956 / 1,068 | 302 / 1,460 / 1,926 |
| A gateway does | 90 / 1,107 / 1,304 | 78 / 1,091 / 1,350 | 91 / 1,325 / 1,483 | 201 / 1,275 / 1,515 |
| All return | 87 / 289 / 660 | 80 / 161 / 232 | 89 / 453 / 652 | 180 / 562 / 847 |
| Refused | 0 | 0 | 0 | **6,337** |

Both earlier fixes help on real links. Failures that follow each other cost 1.8 to 2.1 s, down from 3.0. A host on a slow link was named silent once, as its link was capped, and not again. It then showed as behind, but never as `slow-host`.

At 500, the root also named eleven hosts that we had not touched as slow, and readers on four of them as stalled. Each of the eleven lost 42 to 64% of some 10 s to other tenants, so the reports look true.
Each naming holds the healthy wait for about a second, which probably explains the p99 of 1.7 times the calm phase's. One coincided with [the refusals](bugs/slowing-host-refuses-changes-until-named.md).

The root's death missed its 1 s at 500. A new root served about a second after the fault was ordered, and the calm phase's slowest wait was already a second. Above 256 machines the tunnels
also delay the first packet to a new peer. The shares of these were not measured.

On set A one replica was not compared, because the runner on a host that had been cut off had not reconnected by the end. It now gives up a connection after 5 s. All 500 were compared, after a cut of 390 s.

## The rule table's recorded history

The audit's `--rules` form ran for 207 s on three coordinators and six hosts of two cores each, with a loader on three hosts. There were three partitions, and power losses of single hosts, of single coordinators, of all coordinators and of everything.
A host and a coordinator each came back once with an old disk, and once with an empty one. All nine checks held at the first try, with 427,433 cases for the receipts.
