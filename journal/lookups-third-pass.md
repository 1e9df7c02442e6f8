# Lookups: worn trees, short bursts, and what the phase costs

**Problem.** [The second pass](lookups-second-pass.md#each-target) left four gaps: an aged table at 0.72 to 0.74 of a fresh one's rate, two sets under 90% of their quiet rate,
slower loads, edits and short bursts than 0.5.0's, and less than twice `rte_acl`'s rate on easy sets.

## Two causes

**Age does not add up. Trees wear between plans.** Just after a plan, ipc1_10k had 0.999 of a fresh load's rate after 10 million moves. Sampled every 2,500 moves, it had 0.73 to 0.89 from the start.
Counts showed hardly more steps for a packet. But splits had made a few paths five levels deep, and a burst went on for as many levels as its deepest packet.
Each level cost each of four trees several loops of unpredictable length, and two vector passes over all 32 keys. Short bursts paid for those passes too.

**Part of the cost of changes was the driver's.** The same binary kept 76% or 94% of its quiet rate on acl1_1k, from one process to the next. In a slow one, 15% of the reader's time went on loading its own place in the trace.
That word lay on the stack near the flag on which the writer spins. With the place in a local, three processes kept 91 to 94%. The second pass had blamed the safe point's word, which is read in the same loop.

## What each change gained

The variants took turns in slices of 5 to 10 ms on a busy machine, and were timed by the thread's CPU time. The rates of the descents are over the second pass's.

| Descent | Bursts of 32, small sets | Bursts of 32, 100,000 rules | Bursts of 4 | Worn ipc1_10k over fresh |
|---|---|---|---|---|
| The second pass's: sets of keys for each tree, made by vectors | 1 | 1 | 1 | 0.82 |
| Lists of steps, shared by all trees (`experiments/classifier/descent_by_lists.patch`, for 0d15ae1d, also has the next row) | 0.71 to 0.75 | 1.03 to 1.14 | 1.1 to 1.3 | 0.87 |
| That, with no list for the first tree | 0.75 to 1.04 | 1.03 to 1.24 | 1.15 to 1.4 | |
| **Up to 64 walks shared by the later trees, with sets made in registers** | 0.88 to 1.0 | 1.1 to 1.34 | 1.0 to 1.3 | 0.89 |
| That, with an empty leaf for the first tree's empty cells (dropped) | 0.93 to 1.0 | 1.29 | The same | |
| **Shared walks, and vectors at a root that over 12 keys enter** | 0.95 to 1.0 | 1.15 to 1.38 | The same | |
| **That, and a small forest tests such a tree's leaves before it enters the next** | 0.99 to 1.14 | 1.05 to 1.36 | 1.1 to 1.5 | |

Lists probably lose because each store's address depends on the last load. That was not confirmed.

| Other change, by itself | Gain |
|---|---|
| Three packets go as a burst, and only missing answers are cleared | 4 to 16% for bursts of three, in sets of 1,000 |
| No vectors at all for up to eight keys (dropped) | None |
| An erasure raises no bound in the first tree; a small index behind trees is renewed a sixteenth as often | Measured only with the new descent: acl1_1k keeps 90% of its quiet rate, from 85 |
| A rule's tuples are found four at a time | 3 to 22% of a change of 50,000 edits, and 1 to 6% of a lone edit. A scalar loop without branches gained 0 to 7% |
| An edit finds its children by `pext` | Within the noise for lone edits |
| A load copies its rules on all planners, makes the root's pieces in place, and chooses bits with wide vectors | The leading thread's CPU time for fw1_1m, 534 → 384 ms, in one profile each |

## Each target

A machine of 32 cores that ran nothing else of ours ran 34c0b585, the code before these changes, and 0.5.0, three times. Up to eight sets ran at once. Its cores waited 0.1 to 26 s in a run of a minute,
and one set's rate varied by up to 1.7 times between runs, so only ratios within a run are good. No answer was wrong. Rates are millions of lookups a second, under 50,000 changes a second of which half move a rule.
The share kept compares slices of 20 ms with and without changes, so both have trees that are equally worn.

| Set | 0.5.0 | Now | Ratio of medians | Aim | % of the quiet rate | An edit's time over 0.5.0's |
|---|---|---|---|---|---|---|
| ipc1_10k | 6.7, 6.2, 6.2 | 19.9, 18.4, 19.7 | 3.2 | 2 | 91, 92, 92 | 0.70, 0.64, 0.61 |
| acl1_100k | 4.0, 4.8, 4.7 | 18.0, 17.4, 20.1 | 3.9 | 3 | 94, **89**, 94 | 1.44, 1.32, 1.28 |
| acl2_100k | 1.5, 1.35, 1.15 | 7.7, 7.4, 8.4 | 5.7 | 3 | **86, 89**, 91 | 1.63, 1.68, 1.75 |
| fw1_100k | 3.6, 2.7, 3.1 | 14.1, 12.6, 11.9 | 4.1 | 3 | 96, 92, 95 | 1.41, 1.42, 1.15 |
| fw1_1m | 0.50, 0.56, 0.46 | 6.1, 8.0, 5.5 | 12 | 3 | 96, 97, 97 | 1.49, 1.47, 1.57 |
| ipc1_1m | 1.8, 2.2, 1.7 | 8.9, 11.8, 7.9 | 5.0 | 4 | 97, 95, 95 | 1.39, 1.36, 1.46 |
| A million of security groups | 1.3, 1.8, 1.3 | 8.9, 13.4, 9.4 | 7.3 | 5 | 94, 95, 94 | 1.56, 1.40, 1.46 |
| A block list of a million | 5.2, 5.8, 3.8 | 22.2, 24.7, 17.7 | 4.3 | 2 | 96, 93, 95 | 1.25, 1.26, 1.31 |

The driver as it was, with its shared line and rounds of 0.25 s, gave 82, 106 and 80% on ipc1_10k, and 73, 90 and 87% on acl1_100k.

Each aged table had 10 million moves at full speed that never move back. It was compared with a fresh load then, and at seven later moments between plans.

| Aged over fresh | At the end of the moves | The 21 later moments |
|---|---|---|
| ipc1_10k, before | 0.99, **0.70**, 1.01 | **0.68** to 1.02, and eight under 0.8 |
| ipc1_10k | 0.99, 0.99, 1.00 | 0.84 to 0.95 |
| fw1_10k | 0.96, 1.04, 1.00 | 0.93 to 1.02 |
| acl1_100k | 0.89, 0.95, 0.96 | 0.90 to 1.03 |
| fw1_100k | 0.92, 0.99, 0.98 | 0.89 to 1.03 |
| acl2_100k | **0.71**, 0.96, 0.98 | 0.80 to 0.97 |

The 0.71 was not examined. At full speed, many more moves come during a compiler's rest than at 50,000 a second.

| Target | Figure | What stops it |
|---|---|---|
| 90% of the quiet rate | **Missed** on acl2_100k by a point. acl1_1k has 92, 90 and 89 | Probably the leaves: acl2's rules lie in many cells, and a move takes the lines of each from the reader |
| No word that every burst reads is written for each change | **Missed.** A burst that never reads the phase's line, and so can be wrong, kept 93, 98 and 95% on acl1_1k, ipc1_10k and acl1_100k, against 90, 96 and 96 | That is the most that any design could gain. Without the word, a burst cannot tell that it missed a rule at both its old and its new match. The old version would have to stay linked for a grace period, and its free would wait for a second one. Not built |
| Twice `rte_acl` | Four of seven. **Missed** on acl1_1k (2.22, 1.65, 1.53), ipc1_1k (1.39, 1.44, 1.40) and dts_acl1v4_10k (1.77, 1.76, 1.32). The last had 2.2 in the second pass, though in turns the two codes are level on it | With no check of the rule and none of the moment, the first two gain only 15 to 25%. The leaf's test is a third of the time. On the busy machine `rte_acl` was level with the earlier code on all three |
| Short bursts as in 0.5.0 | **Missed.** In four small sets, bursts of 4 have 0.76 to 0.97 of its rate, from 0.56 to 0.77. Bursts of 8 have 0.82 to 0.99, from 0.63 to 0.83. Bursts of 16 have 0.79 to 1.02, from 0.76 to 0.93. Bursts of 32 have 0.84 to 1.20 | 0.5.0's trees had a fixed depth and needed no check, because they were never edited |
| Edits as in 0.5.0 | **Missed,** as above. 100,000 moves as one change on a fresh table of one's own take 0.15 to 0.30 s of CPU, 3 to 14% less than before | The trees are a third of an edit of acl2_100k, and 0.5.0 had none there. Fewer instructions changed little. The 1.1 s through an agent was not run again |
| First loads as in 0.5.0 | **Missed.** By `rules load --wait`: acl2_100k 333, 245, 233 ms against 233, 194, 155; fw1_100k 204, 180, 165 against 213, 178, 114; fw1_1m 832, 667, 690 against 504, 388, 400; ipc1_1m 816, 634, 654 against 560, 458, 503 | A builder takes 6 to 15% less than before. Each tree is planned from what the last deferred, so trees cannot be planned at once |
| IPv6 at half the IPv4 rate, with no changes | ipc1_10k 0.44, 0.64, 0.56; `policy:1000000` 0.50, 0.52, 0.71; **missed** on the block list, at 0.55, 0.42, 0.43. The two families did not take turns | IPv4 lists have a sieve of one byte, where IPv6 reads an edge and four lines of a leaf |
| A policy ahead of the generated table | Not run at 43 million rules: the driver failed there. Ahead of 3 million, a nearly final descent had 0.96 of the earlier rate | The second pass's 1.39 to 1.47 may now be just over 1.5 |

Both bounds come from `experiments/classifier/unchecked_bursts.patch`. The served table was not timed again.
