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
| A refresh of 1% | 0.32 s | |
| Membership, over the time of `rte_lpm`, on generated IPv4 prefixes; of `rte_lpm6` | 0.32 to 0.78; 0.08 to 0.54 | 2 |
| The same for 243,000 prefixes of the registries' country lists, when none, half and all of the addresses are members | 0.77; 1.32; 2.52 | 2: **missed** for all members |

Two published feeds, IPsum and the registries' country lists, passed `sets-follow-a-feed`.

## What is left

- The trees cannot cut on a set's bit, so a rule with a set looks to them like one with any address. That is the likely cause of the missed ratio.
- Past eight terms in a table, a lookup asks the set for each rule that it tries.
- `sets delete` reads every rule of each table that has ever named a set.
- A large change is applied on the applier's thread, and other changes wait behind it.
- A reader built with 0.7.0 never matches a rule that names a set.
- Nobody has tried the files of FireHOL or Spamhaus, an agent killed during a `sync` of over 4 MiB, or single changes to a set of 10 million.
