# A table that has aged

**Problem.** An aged table's lookups were to be within 20% of a new table's. Two tests of that had failed for some hash seeds, and had been changed to take averages,
over 200 moments and over 40 policies. The figures here are lines read by a lookup, over those in a new table with the same rules.

## One rule behind a crowd

`CrowdedKeysComeAndGo` has one lasting rule, and customers with 500 rules under one key. In 8% of runs the one rule cost a line or more extra, for two reasons.

| Cause | Option | Result |
|---|---|---|
| A rebuild placed it behind the crowd | Place uncrowded keys first | Two passes, with a cursor each for edits to mirror. Not built |
| | **A key takes at most six of a bucket's seven slots** | 4 moments of 2,400 were still too slow. A crowd reads a sixth more buckets, which is 2% of its lines |
| An overflow count was stuck at 255 | Counts of 16 bits | Half as many counts, so twice as many needless second buckets in every table. Not built |
| | **Renew small indexes sooner** (below) | None of 2,400. A renewal now always begins and ends after a crowd has shrunk below 255 |

The test again judges each moment by itself.

## One policy after another

| Change | Mean | Single policies over 1.2 | Worst single policy |
|---|---|---|---|
| None: renew after half the rules are erased, 2 buckets an edit | 1.08 | 20% | over 1.7 |
| **After an eighth, 8 buckets an edit** | 1.03 | 11% | 1.8 |
| After a thirty-second, 16 buckets an edit | 1.01 | 6% | over 1.5 |
| **After an eighth, and no tuple coarser in either address** | 1.025 | 0.7% | 1.33 |

Renewing sooner moved the mean and left the tail. The guess was stale traces, but new tables varied as much as aged ones: by 0.8 lines in 7, from the hash seed alone.
A rule could go to any tuple with as many *bits* as its whole address bytes, so a port could stand in for an address, and whichever tuple was listed first took the rules. A rebuild
lists them in the order of hashes. Comparing each address by itself removed most of that. New tables of the public sets read the same, within their spread.

The faster pace is for small indexes only. It costs an erasure about 8 placements in place of 2, roughly a microsecond, and the test's time rose from 2.7 to 4.9 s. The third row would cost 32.
One policy in one table would still fail for some hash seeds. A second test judges each policy over four tables. With random seeds that came to 1.19 in 20 runs, since one policy is at 1.12 on average, so its seeds are 1 to 4 and it is the same in every run. The first test keeps random seeds, and five policies at a time.

## A miss

When a public set replaces another *rule by rule*, edits then stop, and nothing compiles the table, lookups take 0.9 to 1.2 times as long in six cases of eight, and 1.6 to 2.3 times in two.
We had blamed the sieve. Counting with an exact sieve took those two from 2.4 and 2.8 only to 2.3 and 2.7, and exact bounds as well took both to 1.15. A set ends with its widest rules, so the last few
erasures leave low bounds on the coarsest tuples, which are then searched first. Renewing 64 times as often did not help, as no edit follows those.

Counts that let a bound rise would not be enough, since the order of search is fixed at a rebuild. Only a rebuild after the last edit cures it, and that needs a thread, or one edit as long as the table.
A load or a `Compiler` is such a thread, gives 0.9 to 1.0 times, and agents use both.
