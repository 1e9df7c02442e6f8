# Edits and loads of large policies, and a fourth look at lookups

**Problem.** After [the third pass](lookups-third-pass.md#each-target), an edit of a large policy took 1.3 to 1.7 times as long as in 0.5.0, a first load up to 1.7 times, and 100,000 edits as one change up to 1.1 s.
Reads of the generated table were 1 to 4% below 0.5.0's. Three sets lacked twice `rte_acl`'s rate, and an IPv6 block list had 0.43 of the IPv4 rate.

Unless a section says otherwise, variants took turns on a busy machine, and were timed by CPU time.

## Edits

**Roofline.** A miss takes about 150 ns. In both releases a lone move waits in turn for its number's bucket, its slot and its rule. Only then is the old match known, whose edge and leaf are two more misses, or four under an inner node.
So trees add at least 0.3 µs to a move of about 1.9, unless other work covers the wait. In a run of edits all those misses can overlap, and the two walks' instructions remain. No path fetched the trees for a run.

| Change | Gain |
|---|---|
| A `Scout` follows the ways of 64 edits at once, or those of a lone edit between its other misses. An entry in one cell takes a plain loop. `popcnt` and a vector find children and lanes. The old block's state is prefetched. These were measured only together | Lone edits, from 1.32 to 1.39 of 0.5.0's time to 1.14; acl2_100k from 1.72 to 1.40. A change of 100,000 moves took 0.72 of its time in fw1_1m, 0.89 in acl2_100k, and 1.1 in two other sets |
| One pass with AVX2 finds a rule's tuples, where there were two | Its share of a move, from 7.3% to 4.0. With the row above, the large change takes 0.88 to 0.92 in sets of 100,000 |
| Four limits on an insertion's cost in place of two; earlier prefetches of the slot and the log | 2 to 6% |
| The judge gives each number a place of its own, and prefetches it. One edit in eight had shared a place, and so gone through ordered maps | With the rows above, 100,000 replacements in a small generated table took a replica 164 to 355 ms, before and after, and a coordinator 72 to 113 against 64 to 131. That is noise. The profile had put four fifths of the judge's own 37 ms there |

| Tried and dropped | Result |
|---|---|
| Scouting three trees at once for a lone edit | 0 to 4% slower |
| Hashing under every tuple, with no branch on its age | 2 to 12% slower |
| Hashing under eight tuples at once | 2% slower |
| Asking the sieve which tuples an erased rule can have | 1% |

## Loads

**Roofline.** A root of a million pieces is halved 18 times, and each halving reads and writes 18 MB, so one thread is bound by memory at about 130 ms. That part was already shared among threads.
But 165 of the leading thread's 275 ms for fw1_1m were on that thread alone: two sorts, and everything below the roots.

| Change | Gain |
|---|---|
| A halving reads each piece once, and bits are counted with vectors | A load on one thread took 0.65 to 0.94 of its CPU time |
| The root's children grow in 32 limbs at once. A limb has the cells that agree in the first five bits, which nearly all entries fix | The leading thread's time below the first root: acl2_100k 41 → 10 ms, fw1_1m 52 → 21. Steps for a packet were the same on 13 sets |
| The sorts use all threads | fw1_1m 42 → 17 ms |
| Keys and unsorted entries are freed before planning | 50 MB less for fw1_1m, by their sizes. Not timed. On the busy machine a first touch of huge pages was sometimes half of the planning |

Two mistakes showed only in counts. The new order of cells made evenly spaced samples agree in their first bits, and ipc1_1m grew from 45 MB to 53; draws now have random places.
And vectors of 64 bytes doubled the instructions on a machine with only AVX2; with 32 bytes they are a fifth fewer than before. Without AVX2 the final code was not timed.
The trees differ from the earlier ones by chance: from 10% smaller to 14% larger, with up to 4% more or fewer leaves for a packet.

Not built: planning while the index is built, which would hide at most its 40 to 60 ms; and publishing before the forest is ready, which gives up lookups.

## Lookups

**The generated table.** Callgrind counted these for 10,000 bursts of 32 in a million rules. The extra instructions were the setting up of a burst, spread over four functions. They were won back in the test for ICMP types, which now takes eight packets at once.

| | Instructions | Misses of a 1 MB cache | Rate with cached flows |
|---|---|---|---|
| 0.5.0 | 38.53 million | 840,675 | 1 |
| Before | 39.67 | 841,520 | 0.96 to 0.98 |
| Now | 38.66 | 841,032 | 1.00 |

With uniform traffic in 4 million rules the gap had been 1%. So this explains part of the durable job's 1 to 4%, and perhaps not all.

| Trial | Result |
|---|---|
| **An IPv6 block list tests sources first only in its first tree.** The later ones are small | 10 to 12% |
| One check of a whole burst's candidates (`experiments/classifier/one_check_for_a_burst.patch`) | 2 to 3%, and up to 4% lost in bursts of four. Dropped |
| Testing leaves in three short passes, with eight minima found at once (`leaves_in_three_passes.patch`, beside it) | From 10% slower to 10% faster. It gained while the machine was slow, and lost while it was quick. Dropped |

Both patches are for 27482d75. acl1_1k takes 160 instructions a packet: 90 in the descent, 57 in the check and 9 to confirm the moment. Twice `rte_acl` on ipc1_1k needs a third less time, and [dropping the last two](lookups-third-pass.md#each-target) does not give that.

## Each target

A machine of 32 cores that ran nothing else ran 8e771720 and 0.5.0 three times, by the methods of the third pass. Its cores waited at most 0.2 s in a minute. Up to seven sets ran at once, and a rate still varied by up to 1.9 times between runs. No answer was wrong.

| Set | 0.5.0, M/s under changes | Now | % of the quiet rate | A lone edit's time over 0.5.0's |
|---|---|---|---|---|
| ipc1_10k | 8.3, 9.5, 8.7 | 30.5, 31.9, 30.1 | 97, 95, 94 | 0.53, 0.51, 0.53 |
| acl1_100k | 9.4, 7.4, 8.1 | 32.9, 29.1, 31.9 | 94, 95, 94 | 1.22, 1.11, 1.14 |
| acl2_100k | 1.6, 1.3, 2.0 | 13.6, 14.5, 9.8 | 92, 97, 95 | 1.32, 1.28, 1.30 |
| fw1_100k | 2.9, 5.4, 5.6 | 19.5, 20.6, 21.5 | **83**, 94, 98 | 1.08, 1.18, 1.14 |
| fw1_1m | 0.62, 0.58, 0.60 | 8.5, 7.3, 9.2 | 96, 123, 96 | 1.13, 1.27, 1.16 |
| ipc1_1m | 2.0, 2.2, 2.3 | 9.6, 10.6, 11.7 | 95, 94, 91 | 1.04, 1.07, 1.09 |
| A million of security groups | 2.0, 1.9, 2.1 | 14.5, 14.1, 15.7 | 98, 95, 94 | 1.09, 1.10, 1.11 |
| A block list of a million | 10.0, 6.0, 6.9 | 26.4, 25.3, 26.3 | 97, 95, 93 | 1.07, 1.07, 1.04 |

These are ms of whole commands with `--wait` on a new cluster, in the order load, one change, stream and reload. Each edit moves a random rule. There are 100,000, or one for each rule: 88,156 in acl2_100k. 0.5.0 cannot make so large a change.

| Set | First load, 0.5.0 | Now | Stream of edits, 0.5.0 | Now | One change | Reload, 0.5.0 | Now |
|---|---|---|---|---|---|---|---|
| acl2_100k | 186, 214, 157 | 223, 190, 151 | 264, 246, 200 | 216, 211, 155 | 377, 437, 327 | 183, 158, 219 | 192, 193, 168 |
| fw1_100k | 145, 140, 117 | 165, 154, 142 | 207, 213, 184 | 122, 156, 128 | 300, 336, 283 | 189, 146, 173 | 174, 181, 150 |
| fw1_1m | 323, 376, 363 | 515, 535, 473 | 175, 185, 169 | 168, 186, 176 | 341, 378, 305 | 890, 848, 853 | 603, 596, 570 |
| ipc1_1m | 481, 450, 440 | 527, 585, 489 | 178, 197, 182 | 173, 162, 173 | 366, 309, 335 | 574, 573, 534 | 678, 630, 619 |

| Target | Figure | What stops it |
|---|---|---|
| Edits as in 0.5.0 | Met through the agent. **Missed** for lone edits of one's own large table, at 1.07 to 1.30 | The old match's way cannot be fetched until the rule is read. acl2's ways are a level deeper, and its rules lie in many cells |
| First loads as in 0.5.0 | **Missed:** 1.02, 1.10, 1.42 and 1.17 | fw1_1m has 12 trees, each planned from what the last deferred |
| 5 µs an edit in one change on a real policy | 3.1 to 4.3, and 4.96 in the worst run | The earlier 1.1 s was on four busy cores, so the two do not show a gain |
| Twice `rte_acl` | Five of seven: fw1_1k 1.84, 3.27, 3.14; dts_acl1v4_10k 2.15, 1.87, 2.04; ipc1_10k 4.6, 3.1, 3.3; fw1_10k 5.5, 3.6, 6.4; fw5_10k 7.6, 5.1, 9.4. **Missed** on acl1_1k (1.24, 1.68, 1.67) and ipc1_1k (0.87, 1.50, 1.36) | As above. These lookups are no faster than before, so dts_acl1v4_10k passed by the spread of runs. On the busy machine the three hardest had 0.9 to 1.3 |
| IPv6 at half the IPv4 rate, now in turns | The block list **0.47, 0.49**, 0.59; `policy:1000000` 0.53, 0.55, 0.56; ipc1_10k 0.53, 0.60, 0.63 | An edge and four lines of a leaf, against one byte of a sieve |
| 80% of a fresh load's rate after ageing | 117 of 120 moments. **Missed** at three of acl2_100k's: 0.79, 0.72 and 0.75 | Its trees wear most between plans. The third pass had one such moment; the two codes did not take turns |
| The generated table is no slower | 43 million rules of 64 bytes: 1.00, 1.01 and 1.00 of 0.5.0's 17.9, 19.1 and 21.5 M/s | |
| A policy ahead of it costs 1.5 times | 1.39, 1.38, 1.37 | |
| Short bursts as in 0.5.0 | **Missed:** 0.80 to 1.04 for 4 to 16 packets | As in the third pass |
| A replica applies a replacement in 250 ns; 400 with half the matches new | **Missed** here: 364, 313, 310; 657, 519, 548. One change of 100,000 took it 134, 94 and 95 ms | Not established. Two other benchmarks ran at once, and no older code took turns. [219 and 392](applying-replacements.md#in-stages) were on another machine |
