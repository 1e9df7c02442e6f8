# Lookups: one wait for each step, and a sieve for block lists

**Problem.** [The editable forest](classifier-forest.md) met four of its eight ratios. Block lists, single lookups, small quiet sets and edits were
[slower than in 0.5.0](measurements-after-the-redesign.md#lookups-under-changes).

**Roofline.** Large sets turned out to be one big tree and a few small ones. A packet reads an edge, a leaf, a slot and a rule, each of which depends on the last.
At the 170 ns that a miss took, a burst of 32 cannot beat 21 ns a packet, and it took 35 to 85. The profile showed two or three waits at the edges and at the slots:
those were plain loads, of which far fewer overlap than of prefetches. Small sets are bound by instructions. Callgrind counted 220 a packet for fw1_1k, where 0.5.0,
which does not check the rule, has 178.

## What each change gained

The variants took turns in slices of 3 to 30 ms on a busy machine, and were timed by the thread's CPU time.

| Change, by itself | Gain |
|---|---|
| Edges and slots are prefetched, and later trees go down four at a time | 16 to 37% from 100,000 rules. Small sets lost up to 8% |
| A byte for the first 22 bits of an address says which tuples of a block list can match | 10.5 → 29 million a second. A load and an edit take a fifth longer |
| A leaf gives its best lane at once | Nested ranges 38%, bursts of four up to 23%, and nothing for bursts of 32 |
| Results are merged for all keys at once, not at each leaf | 7 to 17% on small sets. Only 4% of the instructions went, so the chain of dependent steps mattered more |
| Plain loops for full bursts, and one read of each slot | 1 to 13% on small sets |
| A lone packet also hashes, to fetch its slot and rule while it descends | 19 to 52% from 100,000 rules |
| Small forests prefetch their rules too | 12 to 21% at 10,000 rules |
| A rule that was copied twice no longer gives scores a narrowness | ipc1_10k had kept 23 million of 31 after changes |
| A divided forest tests a leaf's addresses first, and prefetches buckets with vectors | A policy ahead of the generated table, from 1.73 times to 1.37 |
| An edit prefetches its edges and leaves | 6 to 14% of an edit |
| An edit lists a node's children by their numbers | Within the noise: the cost was the misses |

**GCC drops a function that only prefetches,** unless it has inlined it first. The plain loops made it drop the leaves' prefetches, and a million rules fell from 21 million a second to 10 to 13.
Sets of 100,000 did not show that. The layout's prefetches had gone the same way. `prefetch_line()` prevents it.

| Tried and dropped | Result |
|---|---|
| AVX-512 for the descent | No gain, again |
| Prefetching later trees' edges during the first tree's leaves, or their roots in every burst | No gain |
| A descent of eight keys for short bursts | 0 to 5% |
| Searching the trees inside hashing's first wait | 6%, for more stack than the manual promises. `experiments/classifier/trees_inside_hashing.patch` applies to 7a9abf76 |
| Prefetching an edit's bucket | Finding it among 46 tuples cost more than the miss |
| For block lists, trees with a filter in each edge; or a summary of each bucket | Not built. Trees take 20 times the memory and slow the load. A summary still hashes for every tuple |

## Each target

A quiet machine ran 290c7a11 and 0.5.0 in turn three times, and its cores waited at most 0.05 s. Four sets ran at once, with the driver and changes of
[the earlier runs](measurements-after-the-redesign.md#lookups-under-changes) and rounds of 0.25 s. No answer was wrong. Rates are millions of lookups a second.

| Set | 0.5.0 | Now | Ratio of medians | Aim | Now, quiet | Share kept |
|---|---|---|---|---|---|---|
| ipc1_10k | 9.2, 8.7, 8.6 | 25.2, 24.1, 21.5 | 2.8 | 2 | 27.7, 28.1, 26.8 | **87%** |
| acl1_100k | 6.7, 8.3, 5.8 | 25.5, 23.7, 30.0 | 3.8 | 3 | 26.5, 31.1, 32.6 | **82%** |
| acl2_100k | 1.6, 1.7, 1.7 | 9.4, 9.2, 9.8 | 5.5 | 3 | 9.8, 9.6, 11.0 | 96% |
| fw1_100k | 5.6, 4.6, 5.8 | 17.1, 15.9, 17.8 | 3.05 | 3 | 17.6, 16.6, 18.0 | 97% |
| fw1_1m | 0.6, 0.6, 0.6 | 7.4, 6.2, 7.5 | 12 | 3 | 7.7, 8.2, 7.8 | 95% |
| ipc1_1m | 2.2, 2.0, 2.0 | 10.7, 11.6, 11.2 | 5.6 | 4 | 11.3, 10.9, 11.4 | 99% |
| A million of security groups | 1.8, 1.6, 2.0 | 12.5, 13.1, 13.9 | 7.3 | 5 | 12.3, 13.4, 14.6 | 98% |
| A block list of a million | 10.9, 4.8, 7.4 | 24.2, 23.0, 24.4 | 3.3 | 2 | 22.7, 25.1, 24.5 | 99% |

The rows marked * are from the busy machine.

| Target | Figure | What stops it, and what was tried |
|---|---|---|
| The eight ratios | All met | |
| 90% of the quiet rate | **Missed** on two of eight | * On small sets, replacements in place alone cost as much as moves. The profile has the time at the replaced rule and at the safe point's word, which both come from the writer's cache. Rules are now prefetched, and edits no longer take sampled leaves for writing |
| Twice `rte_acl`, under changes | Five of seven. **Missed** on acl1_1k and ipc1_1k, at 1.45. dts_acl1v4_10k had 2.39, 2.16 and 1.90 | It returns a number, where a lookup checks the rule and confirms the moment, in 65 of its 210 instructions. * `rte_acl` is up to four times as fast on the busy machine, where only fw5_10k reached 2 before the last 15% were gained |
| 80% of a fresh load after 10 million moves | * fw1_100k 0.96, acl1_100k 1.0, the block list 1.05, ipc1_10k **0.74**; and 1.0 after 3 million | Not found. The driver stopped its compiler with the changes, so the trees may have been due for a plan. Between plans, the served acl1_100k had **0.72** |
| The generated table is no slower | 43 million rules of 64 bytes: 19.8, 20.4, 19.8, against 19.9, 21.0, 19.5 | |
| A policy ahead of it costs 1.5 times | * Ahead of 4 million rules, 1.3 to 1.53 with uniform traffic; **1.7 to 2.0** with 20,000 flows. **Not shown at full size** | Each packet pays for both structures. The policy was fw1_10k less its rules with under 16 bits of addresses. With 43 million the rate was **2.7 to 3.0**: the driver's rules filled 99% of a heap of 4 GiB, and a forest needs a quarter free. By that sum it had none; the run was not repeated |
| 10 million for an attacked network | `attacked:1000000`: 10.0, 19.3, **7.9**. * The case with 174,000 prefixes: 19.8 | See the next row |
| Loading twice gives the same speed | **Missed** for that set. Other sets showed no such split | Not confirmed: the division may hash a tuple of the victim's rules, which all share one cell of the sieve, when the load's threads leave fewer than eight other tuples. `tuples_of_prefixes()` judges the spread of all tuples together, and should judge each |
| 1 million for `nested:10000` | 3.2, 3.3, 2.9 | |
| The three cases of cliffs | * All pass | |
| IPv6 at half the IPv4 rate | ipc1_10k 0.63, `policy:1000000` 0.59; a block list **0.35** | The sieve is for IPv4. An IPv6 list has trees, whose leaves are eight lines |
| IPv6 beats `rte_acl` | 1.8 and 4.6 times. * 0.85 on dts_acl1v6_1k, before the last gains | |
| Huge pages for a table that grew | * 1.04 of a loaded table's rate with 4 million rules, and 1.00 for fw1_100k | |
| The served table | * Under changes through an agent: ipc1_10k 28.8, acl1_100k 28.7, fw1_100k 12.6, ipc1_1m 8.2 and the block list 23.4. A fresh table of one's own had 36.1, 39.2, 15.7, 8.5 and 21.3 | These runs lacked the leaves' prefetches |
| Placement on emulated nodes | Tested, which found [a bug](bugs/huge-pages-all-on-one-node.md) | |
| No word that every burst reads is written for each change | **Missed.** A new match still writes the phase: once in an agent's run, and else three times | A move shows in two slots at one moment, so it needs a word to take effect in. Moves could share one write only by sharing a journal entry and a gate, which was not tried. * The code that reads the phase took 1 to 5% of a reader's time under changes, and 2% without |

| Against 0.5.0, with no changes | Ratio of rates |
|---|---|
| Bursts of 32 in acl1_1k, ipc1_1k, fw1_1k and fw1_10k | 1.00, 1.10, 0.98 and **0.95** |
| Single lookups in those; in 100,000 rules; in a million | 1.07 to 1.29; 1.0; 1.9 to 2.3 |
| * Bursts of 4 to 16 in sets of 1,000 and fw1_10k | **0.55 to 0.9.** Fewer vector steps did not help |

**Edits of large policies still take 1.4 to 1.5 times as long** as in 0.5.0, which had no trees there to edit, and 1.2 times in a block list. Small sets take 0.5 to 0.95.
On the busy machine acl2_100k took 1.5 to 1.9 times, and 300,000 ranges on one address pair 2.6: such a rule lies in many cells, and is tried in every tree.
