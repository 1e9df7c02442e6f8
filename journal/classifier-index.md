# The classifier's index: one block a rule, and no locks

**Problem.** Writers in many processes insert, replace and delete while readers classify. Any of them may be paused or
killed anywhere, so there can be no lock. One replacement must retire one rule's block, since that is the unit that
the workloads size and the checker follows. One address pair may hold hundreds of rules.

## Options

| Layout | Why or why not |
|---|---|
| A copy-on-write chain in each hash slot | The simplest: every edit is a copy and one swap, and keys are unique for free. But replacing one rule retires its neighbours, and a pair with 500 rules of 1 MiB cannot be one block. Not built |
| A copy-on-write array of pointers to rules | A third dependent cache miss in each lookup, and replacing a rule races with copying its array. Not built |
| Open addressing with tombstones | Churn fills the table with them, and they cannot be cleared without moving rules |
| **Buckets of 7 slots with overflow counts** | Two dependent misses, like the floor. Counts fall again on deletion (a test churns the table and finds them all zero). A dead writer can only leave one too high |

All tuples share one bucket array, with the tuple's number in the hash. Separate arrays would each need to grow, and
growing moves rules, which one swap cannot do. The price is a fixed capacity, which the heap has anyway. At 8 rules for
3 buckets, a Poisson estimate puts under 0.5% of rules outside their first bucket; at 3.5 a bucket it is 1.2%, which
would give a third of all bursts of 32 an extra wait for memory.

## Two races that one swap does not solve

**Two insertions of one key** can pick different slots if a deletion frees an earlier slot between their searches.
Reusing slots only after a grace period does not help: the moment that a slot becomes reusable is the same race. So an
insertion publishes a hidden placeholder, searches, erases any rival's placeholder, and swaps its own for the rule. It
costs a second swap and a small free, and only for insertions among several inserters.

**A lookup reads several slots.** Move a rule by inserting the new one and then deleting the old: a lookup can pass the
new tuple too early and the old one too late, and find neither. No version of the table ever gave that answer. The
first thought was to document it and ask for a grace period between the two. That leaves the default unsafe.

- One counter, with the batch repeated when it changes, would starve readers during a load.
- Repeating until two passes agree still fails against three moves in a row.
- Chosen: one counter says that *something* changed, and 1,024 stripes by address say for which packets. The usual cost
  is two loads a batch. Replacements do not touch it. Writers stamp before and after their swap and nobody waits for the
  second stamp, so a dead writer blocks nothing.

Each guard was removed in turn from the source to check its test. Without the rival search, without the stamps, or
with a replica that repeats its interrupted edit, the race and crash tests fail within 2 s.

## Choosing tuples

TupleMerge moves rules when a key gets crowded. Here rules never move, so a crowded key only sends *later* rules to a
more specific tuple, taken from a ladder. 15 ladders, 5 crowd limits and two orders of choice were scored on six
ClassBench sets by buckets read plus 1.5 times rules read, for each packet (geometric mean; lower is better):

| Ladder, with the most specific tuple that has room and a limit of 7 | Score |
|---|---|
| No merging: each rule's own tuple, up to 64 of them | 136 |
| Start at /24 or nothing (the first guess) | 19.8 |
| The same, taking the first tuple that has room | 24.9 |
| **Start at whole bytes** | **12.5** |
| Start at multiples of 11 bits | 12.1 |

Fewer tuples were the wrong goal: the first guess had about as many, but up to 9 rules to test for each packet. Whole
bytes won over 11 bits for simplicity. They give 25 tuples at most, so the list keeps room for them and every rule
always has a home. `fw5_10k` and `acl1_crlf` were not used for tuning.

The sieve (classifier-lookups.md) holds a set of tuples in one word, so new tables have 64 in place of 96. Refusing an older table
with more would have broken an upgrade, and moving its rules is not one swap. So it keeps them, and its lookups go one at a time.

## Replicas

A snapshot of a 1 GB table cannot go to 1,000 hosts. Every member generates the base itself, and a snapshot holds the
difference, about 5 bytes for each changed rule. A record names a generated rule by index and lets each replica count the
version, so it takes about 9 bytes and its writer reads nothing. That makes an edit unsafe to repeat. So the replica notes
the rule's version before each edit, and a successor compares.

## An overflow count that fell too low

An erasure lowered the overflow counts along the way by which it had *found* its block, taking that for the way by which the block
was put in. All tuples share the buckets, so a search under one tuple can meet a block that lies there under another. For a rule the
fingerprints must agree too, but all placeholders have one tag. The count that fell was a bystander's, which lookups then missed
for good. Reading found it; `CrossedSearches` picks keys that collide so, and failed.

Storing the tuple with the rule would change the table's format. A count may safely be too high, so one is now lowered only when the
way is certain: by a placeholder's owner, and for a rule along the shortest way with its fingerprint, which every longer one shares.
The first fix gave up whenever two tuples gave a rule one fingerprint. That left counts behind often enough to fail the churn test.

## A replacement on a full table

A new match is an insertion and then an erasure. A full table skipped the first and made the second, so `rules replace` deleted the
rule. Making a record all or nothing would change what old logs mean, and erasing first leaves packets unmatched. The command now
refuses beforehand, as `rules load` does. Another client can still take the last place in between.
