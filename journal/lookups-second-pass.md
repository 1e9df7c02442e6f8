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

[A third pass](lookups-third-pass.md#each-target) has later figures.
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
| A policy ahead of it costs 1.5 times | * Ahead of 43 million rules, 1.45, 1.47 and 1.39. Ahead of 4 million, 1.3 to 1.53 with uniform traffic, and **1.7 to 2.0** with 20,000 flows | Each packet pays for both structures. The policy was fw1_10k less its rules with under 16 bits of addresses. [An earlier run](#three-gaps-looked-at-again) had no room for a forest |
| 10 million for an attacked network | * `attacked:1000000`: 21.3, 21.6, 19.6. The case with 174,000 prefixes: 19.8 | It was 10.0, 19.3 and 7.9, through [a bug](bugs/attacked-networks-rules-hashed-behind-the-sieve.md) |
| Loading twice gives the same speed | * Six loads of that set, taking turns, were within 5% | The tuples still depend on the order of a load's threads |
| 1 million for `nested:10000` | 3.2, 3.3, 2.9 | |
| The three cases of cliffs | * All pass | |
| IPv6 at half the IPv4 rate | ipc1_10k 0.63, `policy:1000000` 0.59; * a block list 0.72, 0.72 and 0.68 | The list had 0.35 before [its sources were tested first](#three-gaps-looked-at-again) |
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

## Three gaps, looked at again

The machine was busy. Variants took turns on one core in slices of 10 to 15 ms, by CPU time, with no changes under way. One gap was [a bug](bugs/attacked-networks-rules-hashed-behind-the-sieve.md).

**A policy ahead of 43 million rules** had run at 2.7 to 3.0 million a second. That driver's table took 4,060 MiB of a heap of 4,096, which is far past the room, and it got no forest. Run again so, it had 3.1.
With the manual's sizing, which is the data, the cap and a quarter, or 6,400 MiB, all five loads had a forest. Three of them ran at 11.9, 11.5 and 12.5 beside 16.8 for the generated table alone.
The forest uses 2 MB of the 86 that it reserves for edits. No code changed. The served table was not run at this size.

**An IPv6 block list** reads one leaf of eight lines for each packet, and nine packets in ten match nothing there. Four of the lines have the sources, their lengths and the link to the next leaf.
If nine in ten of a plan's IPv6 entries have a source and no destination, a burst now fetches and tests those first.

| Set | New rate over the old |
|---|---|
| `ipv6:blocklist:1000000` | 1.41 to 1.53, which is from 0.43 of the IPv4 rate to 0.65 in that run |
| `ipv6:attacked:1000000` | 1.25 to 1.38 |
| `ipv6:blocklist:20000` | 1.06 to 1.11 |
| Those three, when every packet is from a listed source | 1.00 to 1.01 |
| `policy:1000000` and ipc1_10k in both families, fw1_1k, acl1_1k, the IPv4 block list, and a policy ahead of 4 million rules | 0.94 to 1.06, with the bug's fix too |

The quiet machine had 0.35 where the busy one had 0.43, so there the ratio may be only just over a half. Lists of destinations are left as they were, since most packets match something in a table of routes.

**Seen and left.** Ahead of only 300,000 generated rules, the policy's largest tuple is near the 64th of the table that gets a tuple hashed. One of two loads hashed it, and ran at 15 million against 24, though not in turns.
