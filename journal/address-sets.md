# An address set is a trie of its own, and a rule asks it

Without sets, a rule had to be written out for each prefix of a feed. Ten such rules took 854 MiB.
[The guide](../docs/guide/address-sets.md) says how sets are used.

## Decisions

**Each set is a trie that takes a byte a level, and a change copies the nodes on its path.** A reader sees the whole change or none, and the old nodes are freed after a grace period.
One table for all sets would answer for every set in one walk. But sets may overlap, so a change of one set could rewrite the entries of 4,095 others.
Sorted runs or a B+ tree are smaller, and need more reads for each packet. IPv6 paths are not compressed.

**A set holds prefixes, not addresses.** Removing `10.0.0.0/24` leaves `10.0.0.0/8` in force. So `sync` makes a set equal to its feed, and the history shows the feed's own lines.

**The nodes come from an arena of the sets' own.** After a crash the agent marks what the roots reach and frees the rest, so allocation needs no journal.

**A term such as `src @NAME` is one bit of the packet.** A table's first eight terms use spare bits of the TCP flags, and the rules compare them as they compare flags.
A table that has never named a set keeps its stored form and its search. The first term raises the table's format to 5.

**A lookup asks the sets only about packets that reach a rule with one,** unless most of the recent packets did. Asking about every packet took up to 2.65 times the plain lookup, in a trial on a busy machine.

**Where tables are placed, a set is deleted in two steps.** A host cannot tell whether a table that it lacks names the set, so a member that has every table decides.

## Figures

`bench/sets/run build/release` ran on 32 quiet cores, at the commit "Delete a set in two steps where tables are placed".
The set has 500,000 generated prefixes, a fifth of them IPv6. They are spread evenly, which suits a trie least.
Each lookup ratio is the time with 200 rules that name sets, over the time with one plain prefix in each one's place. It is the median of three runs, with the range.

| Work | Result | Aim |
|---|---|---|
| The set's nodes | 17.2 MB, which counts as 34 MB of the room | 100 MB |
| Its first `sync`, until in force | 0.38 to 0.41 s | |
| 10 million addresses, in one run | 134.5 MB; 4.8 s | |
| The 200 rules before `acl1_1k`; before `fw1_10k` | 1.73 (1.65 to 1.74); 1.75 (1.67 to 1.91) | 2 |
| The 200 rules spread through those policies | 2.35 (2.33 to 2.47); 2.13 (2.10 to 2.15) | 2: **missed** |
| Four sets, before `fw1_10k`; spread through it | 2.28 (2.19 to 2.37); 3.02 (2.75 to 3.10) | |
| 200 sets, likewise | 6.5 (6.3 to 6.6); 12.4 (11.6 to 13.1) | |
| 50,000 changes a second until in force, p50 / p99, in one run; the same for a rule | 1.0 / 2.2 ms; 0.9 / 1.8 | |

These are only from four cores of a busy machine:

| Work | Result | Aim |
|---|---|---|
| A refresh of 1% | 0.32 s | 0.5 s |
| 50,000 changes a second to a set of 10 million, p50 / p99, in one run; the same for a rule | 2.9 / 67 ms; 1.6 / 5.6 | |
| Membership, over the time of `rte_lpm`, on generated IPv4 prefixes; of `rte_lpm6` | 0.32 to 0.78; 0.08 to 0.54 | 2 |
| The same for 243,000 prefixes of the registries' country lists, when none, half and all of the addresses are members | 0.77; 1.32; 2.52 | 2: **missed** for all members |

Three published feeds passed `sets-follow-a-feed`: IPsum, the registries' country lists, and Spamhaus DROP for both families, from a copy without its remarks.
The 107,000 ranges of five countries in Tor's database loaded once their numbers were written as addresses. DROP's JSON, an empty EDROP and IPsum's file of two columns were each refused with the right cause.

## Where a lookup's time goes

The first guess for the missed ratio was that the trees cannot cut on a set's bit. A profile of `acl1_1k` with the 200 rules spread through it did not bear that out. These are nanoseconds for each packet, on a busy machine.
Both variants share the trees' code, so its time is what remains of each variant's total.

| Part | With a set | With plain prefixes |
|---|---|---|
| The trees | About 11 | About 11 |
| Making the keys, and checking the rule that was found | 11 | 4 |
| Membership | 17, of which 10 wait for memory | |

So the floor of this design is the plain lookup and one membership test. That test alone takes about as long as the whole plain lookup in so small a policy.

| Attempt | Result |
|---|---|
| Ask for all the second levels in a short loop, and for each leaf as soon as its edge is known | Kept. In three pairs of runs, the ratio fell from 2.61 to 2.39 for `acl1_1k`, and from 2.27 to 2.14 for `fw1_10k`. Those are medians, on a busy machine |
| Always search first, and ask the set only about packets that reach one of its rules | 3.07 for `acl1_1k`, against 2.65. Too many packets are searched twice |

The next step would be to walk the trees' nodes while the set's leaves are on their way. That needs a second form of the descent, or a change to the one that tables with no sets use.

## What is left

- Past eight terms in a table, a lookup asks the set for each rule that it tries.
- `sets delete` reads every rule of each table that has ever named a set.
- A large change is applied on the applier's thread, and other changes wait behind it.
- A reader built with 0.7.0 never matches a rule that names a set.
- Nobody has tried the files of FireHOL, or an agent killed during a `sync` of over 4 MiB.
