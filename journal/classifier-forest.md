# Decision trees that are edited in place

**Problem.** 0.5.0 lost its trees above 65,535 rules or 800 changed matches a second, so the main job never had them. Tuple search gave real policies
0.7 to 8 million lookups a second, and 0.03 if their ranges all overlapped.

**Roofline.** A lookup must read an edge, a leaf of four lines, a slot and a rule. The generated table reads two lines in 40 ns, so a million rules should allow
10 to 20 million lookups a second. A set that fits the cache is bound by instructions: about 130 a packet, by a count of the loops.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Who owns the rules | The hash index. A lane has a score and a slot's position, and the lookup checks the rule there. So replacements in place touch no tree, a stale lane costs only time, and a table's room is unchanged | Lanes that point to blocks save a miss, but each replacement would have to change every copy, wherever its writer is killed |
| Paused writers | The forest has a lock for which no writer waits, and follows a log of changed slots. The same log lets a new plan catch up | Dropping the forest whenever a turn is taken, which a crowded machine does many times a second |
| Memory of edits | Never used again, until the next plan | A grace period for each leaf |
| A new index | The forest finds its candidates by number until the next plan | A table of handles costs every lookup a miss |
| Rules that all overlap | A run of leaves in order of score | A tree for each eight rules |
| Skipping work | A bound on every edge. fw1_1m enters 4.5 trees a packet, and reads 1.6 leaves | A bound for each tree alone |
| Equal numbers | The score's spare bits hold the narrowness, and a tie takes a slow path. fw1_100k under one number gets 16 million a second, from 0.7 | Scores of 64 bits |

## Results

Millions of lookups a second on one core, with uniform traffic in bursts of 32. Another core makes 50,000 changes a second, of which half move a rule, after
200,000 such changes. These are three runs in turn with 0.5.0. The machine had a load of 75 to 110 on 32 cores, and no quiet one was to be had. No answer was wrong.

| Set | 0.5.0 | Now | Ratio of medians | Target | Now, quiet |
|---|---|---|---|---|---|
| ipc1_10k | 8.4, 9.2, 7.0 | 18, 29, 20 | 2.4 | 2 | 28, 41, 38 |
| acl1_100k | 5.1, 7.3, 5.6 | 9.0, 19, 23 | 3.4 | 3 | 9.2, 22, 30 |
| acl2_100k | 0.9, 1.7, 1.7 | 9.0, 4.5, 8.1 | 4.8 | 3 | 12, 5.5, 9.4 |
| fw1_100k | 5.8, 4.2, 4.2 | 15, 12, 13 | 3.0 | 3 | 22, 16, 15 |
| fw1_1m | 0.7, 0.7, 0.9 | 4.8, 5.6, 6.3 | 7.8 | 3 | 5.8, 6.2, 6.0 |
| ipc1_1m | 2.0, 2.1, 2.0 | 13, 11, 9.0 | 5.7 | 4 | 14, 13, 10 |
| A million security groups | 2.0, 2.0, 1.8 | 8.8, 10, 11 | 5.2 | 5 | 12, 13, 15 |
| A block list of a million | 14, 15, 12 | 12, 16, 13 | **0.9** | 2 | 14, 19, 15 |
| 10,000 nested ranges | 0.03, 0.02, 0.01 | 3.0, 3.0, 3.1 | | 1 million | 4.2, 3.6, 4.0 |

Single runs:

- Through an agent, fw1_100k gave 13.1 to 14.7 under 50,000 changes a second, and 15.5 quiet.
- 1,000 port rules for one network behind a block list gave 21.
- After 2 million changes that never move back, ipc1_10k had 1.00 of a fresh load's rate. After 10 million, fw1_100k had 0.87 over the next 4 s, and 0.81 at first.
- A table of 1,000 rules that grew by 50,000 a second for 10 s never lacked its trees.
- A generated table of 2 GB takes 41 ns a lookup and 1.8 µs a new match, as before. Grown by insertions, it takes 51 ns, from 65.

## Misses

[A second pass](lookups-second-pass.md#each-target) has since closed most of these.

- **Changes cost 10 to 30%,** and up to 45% on ipc1_10k, against an aim of 10. A writer that only spins costs 0 to 6%. The likely cause is the lines that each edit takes from the reader's cache.
- **The block list** has few tuples, and hashing reads fewer lines than a tree does. So it has since been left to hashing. After 2 million changes, one run each gave 12.6 for 0.5.0, 15.2 with trees and 17.0 without.
  The target came from a figure of 3.8 for 0.5.0, which that run did not repeat. Both now search the same six tuples.
- **Twice `rte_acl`** is met from about 10,000 rules, but for dts_acl1v4_10k. On easy sets of 1,000 it walks 32 packets in vectors and returns only a number. Ours also reads the slot and checks the rule.
  There the earlier trees are 2 to 17% faster when quiet, and up to 1.7 times on ipc1_10k if that is shuffled or under one number.
- **Single lookups** in 100,000 rules have 0.5 to 1.2 of 0.5.0's rate: four misses in a row, where hashing has two. Sending them to the tuples would gain nothing today:
  with and without trees, acl1_100k gave 2.3 and 2.1 million a second (0.5.0: 4.1), acl2_100k 0.7 and 0.8 (1.8), and fw1_100k 3.2 and 3.1 (2.7), in single runs on a busy machine. So the cause is not settled.
- **10,000 rules ahead of the generated table** cost 1.6 to 2.2 times, from 3.5 to 4.6. The aim is 1.5. Every packet pays for both structures.
- A plan must repeat the changes that were made meanwhile. While they come faster than it can, the old trees stay, or the tuples serve. Rules with long lists of ports are the slowest to repeat.
- A packet that matches none of 10,000 nested ranges reads all 1,250 leaves.
- **The phase** is still written once for each new match of an agent's run, and three times for any other change. A burst's single moment rests on it, since old versions leave the index at once.

## Trees that gain little

Under `gracetree-bench-writers pulses`, planning took most of a host agent's time. The pulses add a fifth tuple to the generated table, and up to 2 million rules
that put every rule in trees, which were slower than the tuples. Three changes bound the work:

1. A large table gets no trees until it has more than eight tuples, a crowd or a wide rule. This alone mends the pulses.
2. From 262,144 rules on, the common shapes stay hashed. With a crowd the limit is still 2 million. This mends the rows with a policy, up to 2 million rules.
3. A plan of such a divided forest reads the whole table, so the compiler then rests 19 times as long as it worked. The forest has two bytes for each hashed rule to last on.

These are single runs of 10 s (30 or 60 s for 43 million) under 50,000 changes a second, on a busy machine. Half change the match. The background is every thread but the writer's, and is 2 to 3% with no trees.
The policy is fw1_10k, ahead of the generated rules, and a tenth of the changes move its rules.

| Generated rules | Background, % of a core | Writer, % | ns a lookup | Trees |
|---|---|---|---|---|
| 1, 2 or 43 million alone | 2 to 3 | 13 to 16 | 54 to 84 | Never any |
| 1 million, pulses | 38 → 3 | 13 → 10 | 107 → 58 | 48 MB → none |
| 2 million, pulses | 30 → 3 | 15 → 10 | 103 → 58 | 95 MB → none |
| 1 million and the policy | 9 → 3 | 21 → 14 | 121 → 78 | 49 → 0.4 MB |
| 2 million and the policy | 2 → 3 | 22 → 18 | 143 → 66 | 96 → 0.4 MB |
| 43 million and the policy | 48 → 18 | 21 → 23 | 474 → 441, both with the trees full | 6 MB |

Each run of the last row holds one plan of over 10 s, so it does not show the bound, which is 5% over a whole rest. Its 5,000 moves a second fill the trees in under a minute, and the tuples
serve until the next plan, some minutes later. A plan that read only the old trees would mend that, and is untried.

Through a cluster on four busy cores, in three runs in turn, the pulses took 79, 65 and 68% of a core in the host's agent, and now take 33, 29 and 32. Their p99 went from 66, 51 and 67 ms to 36, 30 and 23.

## What each change gained

| Change, by itself | Gain |
|---|---|
| Sets of keys in place of lists | Seven small sets, from 0.78 of the earlier trees' rate to 1.18, in noisy runs |
| The best entry by lane, compared for eight keys at once | 3%, and 45% on nested ranges. The guess was 12% |
| No key to build, and one test for an unusual rule | 4 to 12% |
| Checking an IPv6 candidate with vectors | 12 to 15% or more |
| AVX-512 for the leaf | Within the noise. Dropped |
| An insertion avoids lowering a later tree's bound, even for 128 more cells | After 15% of fw1_1m had moved, 0.9 inner nodes a packet in place of 3.3 |
| Tuples of their own for common shapes behind a policy, with an early prefetch | fw1_10k ahead of the generated table, from 122 ns to 85 |
| Twenty settings of the planner | All within 6% in counted steps. Wider nodes helped most |
| A table of crowds that grows with the index | A million rules on 10 address pairs load in 2.5 s, from 19 |

Huge pages are reserved by the `Compiler`, since [taking them in an allocation](crash-safe-frees.md) stalls writers.

## Known issues that stay

A writer that is paused with `keep_old` still blocks others: to pass it, a rival would free a version whose readers the domain does not know.
A change can still wait for held frees near the table's room. Forests have [room of their own](bugs/forest-keeps-room-behind-a-stall.md).

## The earlier design: trees that never change

It is kept in `experiments/classifier/static_forest`.

**Problem.** On the public rule sets, lookups were to be no slower than DPDK's `rte_acl`. On one core of a busy machine tuple search
gave 9 to 18 million a second where `rte_acl` gave 18 to 45: about 500 instructions a packet, spent on 4 to 10 buckets and rules, each
with a hash and a branch that cannot be predicted. No tuning of that gives a factor of four. But `rte_acl` cannot be edited: one
changed rule costs it 0.02 to 3 s.

### Options

| Structure | Why or why not |
|---|---|
| A bit for each rule, for each value of each byte | Easy to edit, and about 26 loads for 1,000 rules. For 10,000 it needs a second level, whose false candidates put the estimate at 35 ns. Not built |
| Decision trees, edited in place | A wide rule touches every leaf, and each such write would have to survive a paused writer. Not built |
| A trie like `rte_acl`'s | Thirteen dependent loads, and its build takes seconds. Not built |
| **Trees that never change, beside the tuples** | The tuples stay the truth, so a stale or missing forest costs only time |

A forest names slots, not blocks, so replacing a rule in place, which is the main job, leaves it valid. A lookup whose slot is empty
searches the tuples, and tests the last 16 linked slots one by one. Beyond that the forest is ignored until it is built again.

### The shape

Trees that hold every rule blow up on firewalls, and the usual cure sorts rules into classes by hand. Here a node *defers* the rules that
it would copy too often, a leaf defers its ninth, and the next tree is built from whatever was deferred. So every tree has at most three
levels and every leaf is a few cache lines, tested in about 15 vector instructions, and no branch depends on a packet. A deferred rule may
stay in the tree's other leaves, and neighbouring leaves are merged while they fit, since a leaf tests its rules in full.

The constants were chosen by the sum over six sets of (levels + 2) for each tree; `fw5_10k` and `acl1_crlf` were held out.

| Change from the first guess, by itself | Sum |
|---|---|
| None: runs of 12 bits at the root and 8 below, 16 copies, 2 wide rules kept | 100 |
| 10 bits at the root; 6 or 10 below | 108; 100 |
| 4 or 64 copies | 118; 104 |
| Trying every bit offset, not every second | 104 |
| Keeping 0, 4 or 6 wide rules | 118; 96; 93 |
| **Keeping 6 above a leaf, and 24 higher up** | **90** |

The wrong guess was that copying is the enemy. With eight rules to a leaf, a few wide ones ride along for nothing, while each that is deferred
can cost a whole tree. The sets need 2 to 5 trees and 50 to 600 KB, and build in 1 to 15 ms.

### Results

Million lookups a second on one core, at burst 32, in alternate rounds with `rte_acl`; the median of three runs of `classifier-bench rule-sets` on a quiet
32-vCPU EPYC guest. The last column is the range of the runs' median ratios.

| Set | Forest | Tuples | `rte_acl` | Ratio |
|---|---|---|---|---|
| acl1_1k | 45 | 12 | 27 | 1.5 to 1.9 |
| acl1_crlf (held out) | 49 | 38 | 34 | 1.3 to 1.4 |
| dts_acl1v4_10k | 21 | 10 | 13 | 1.4 to 1.7 |
| fw1_1k | 33 | 20 | 12 | 2.3 to 3.4 |
| fw1_10k | 30 | 20 | 7 | 4.1 to 4.6 |
| fw5_10k (held out) | 11 | 14 | 3 | 3.2 to 3.4 |
| ipc1_1k | 34 | 16 | 24 | 1.1 to 1.8 |
| ipc1_10k | 14 | 11 | 5 | 2.8 to 3.4 |

- Two single rounds of 81 fell below `rte_acl`, at 0.92 and 0.97.
- `rte_acl` ran without huge pages, and was 1.5 to 3 times faster on the AVX-512 machine of the first paragraph, where the two have not been run side by side.
  On dts_acl1v4_10k it may well be ahead there.
- The gain over the tuples is 1.2 to 4 times, less than the instruction counts promised. On the held-out fw5_10k the forest *loses*, since every packet walks all its 11 trees. So a forest now has at most 8, and that set is left to the tuples.

### What the tuples gained along the way

**Order.** A rebuild places rules in the order of their hashes, and an aged table stayed slow even with every stale trace gone. The tuples had only
ever been tuned on rules in order of priority, where narrow rules come first. In any other order a narrow rule took whatever coarse tuple had room, and
every packet then read it. Lines read by a lookup, in order of priority and shuffled (the median of three):

| Placement | acl1_1k | dts_acl1v4_10k | ipc1_10k | fw1_1k |
|---|---|---|---|---|
| Any tuple with room, 7 rules to a key (0.3.0) | 4.8, 15.1 | 8.1, 47.3 | 7.0, 21.3 | 4.9, 23.0 |
| At most 8 bits coarser than the rule's whole bytes | 4.8, 8.3 | 8.1, 13.2 | 6.9, 9.2 | 4.9, 6.8 |
| Never coarser than those | 4.6, 5.0 | 7.3, 9.1 | 6.8, 7.2 | 4.3, 5.4 |
| **That, and 4 rules to a key** | 4.0, 4.4 | 6.6, 7.9 | 6.2, 7.2 | 4.0, 4.0 |

**The benchmark's table was better than the customer's.** The generator listed its four tuples beforehand, and the same rules loaded from a file
got three coarser ones: 141 instructions a lookup against 101. A large table now gives its first four shapes tuples of their own, and both get 101.
Deciding by a majority of each batch gave five tuples, from batches that straddled two shapes. The price is paid by large mixed sets, where those
tuples may be wasted. On ten shifted copies of dts_acl1v4, ipc1, fw1 and fw5, instructions changed by -10%, +2%, +12% and +39%. With the change of
order above as well, they are -9%, +9%, +33% and +40%. Such tables are too large for a forest, and are the slowest case that is left.

A table that has aged is in [classifier-age.md](classifier-age.md).

### A second pass over the walk

`ipc1_1k` was level with `rte_acl`. Its forest has three trees, and 32 settings of the builder's constants all gave it three or four, so the walk itself had to be shorter.
The profile showed that GCC had vectorised the descent, with gathers made of single loads and inserts. These are ns a lookup, the best of 300 passes, on a crowded machine:

| Step | acl1_1k | ipc1_1k | fw1_1k | dts_acl1v4_10k | fw1_10k | Instructions on ipc1_1k |
|---|---|---|---|---|---|---|
| Before | 16.5 | 21.8 | 23.7 | 29.6 | 21.7 | 201 |
| No vectorising, by itself | 14.8 | 21.0 | 22.0 | 29.0 | 21.8 | |
| That, and one level at a time for all packets (dropped) | 15.2 | 19.9 | 20.2 | 26.3 | 21.7 | |
| **No vectorising, and unpacked nodes and leaves** | 11.0 | 15.4 | 15.3 | 23.7 | 18.2 | 158 |

A node went from 4 bytes to 8 and a leaf from three lines to four, with masks in place of shifts, and the loop over two to four leaves is unrolled. Those were measured
only together. The first design had saved cache, where instructions were what was short. The table of results above is from before this pass.

Beside `rte_acl` on the crowded AVX-512 machine, in three alternate runs, the ratio on ipc1_1k went from 0.86-1.05 to 1.09-1.34, and on dts_acl1v4_10k from 0.75-0.90 to 0.92-1.04.
Prefetching each leaf during the descent was 10% slower, on small and large forests alike, and was dropped.
