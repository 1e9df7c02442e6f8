# Rules numbered in blocks stopped the cluster

**Symptom.** With 100 blocks of 5,900 rules, numbered `customer * 100000 + i`, a replacement took tens of milliseconds. 5,000 of them stopped the cluster
for 100 s. A million rules under one number did the same to edits of other rules.

**Cause.** The index by number had two faults. A number's home was its remainder by a prime, so some spacings put 100 numbers in a bucket of 12. And a full
bucket had two successors, whoever had filled it. A search by number follows both, so once half of the buckets nearby had overflowed, it spread through all of them.

**Fix.** Homes are hashed with the index's seed, in runs of 64 numbers. A full bucket has one successor for each key, as in any hash table. The rules of a shared
number form a tree of groups of six, and each group is a key of its own. A group has children only if a 28-bit entry for that very group says so.
[Erasures prune the tree](drained-number-stops-the-cluster.md).

**Rejected.** Marking children with counts in the bucket needs no entry, but at the highest load a false mark has a chance of over a half, and searches spread again.
A list through the slots takes 24 bytes a rule, which the room that stored records are judged by does not have.

**Format.** This is table format 4. A table of format 3 gets its index by number refilled in place, which needs no memory and can be repeated after a kill.

**Test.** `tests/cases/classifier/rules-numbered-in-blocks-stop-the-cluster`, and `Numbering.*`, which count the entries that a search reads.
