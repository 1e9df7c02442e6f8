# A large table whose matches keep changing

**Problem.** On 107 one-core hosts, with half of 50,000 replacements a second changing a match, lookups slowed from about 85 to 200 ns and
starved the applier, and the applier stalled for 20 to 180 ms. Any one host's stall is the fleet's p99. No test on one host had shown either:
they checked answers, and counted work only for tables that stood still. `classifier-bench churn` reproduced both on one core.

## Lookups

A new match gives an exact rule a range of ports, so it leaves the first tuple. Three things then added up.

- **Junk tuples.** A range fixes the prefix that its ends share, which may have any length. The rule that gives a large table's first shapes tuples of
  their own took each length for a shape. Ports now count as exact or not at all.
- **A sieve that sifts nothing.** A fifth tuple turned the sieve on, and sifted packets ask one tuple a round. In a table of 400,000 rules every byte value is taken,
  so that was five to seven waits for memory in a row. A large table now goes without the sieve up to eight tuples.
- **A stale order.** Tuples were sorted by bound only when the index was built, and the one with the rematched rules came last. Without a sieve the order is
  free, so each burst sorts them, and asks at once for all whose bounds lie within a quarter of the range. That costs about 5 instructions a lookup at burst 32.

What remains is real: two shapes now hold rules of the highest priority, so every packet needs two buckets. One tuple without the destination port would
take both, but only because this generator changes that port, so it was not built.

## Stalls

The guess was that copying rules into the new index was too bursty. It was not: the profile's top entry in that thread was the kernel zeroing pages. A rebuild took its
memory 2 MiB for each 16 edits, so one batch of 400 edits zeroed up to 50 MB. Each step was bounded, and the batch was not. It is now 2 MiB for each 1,024 edits.

The rebuild was also needless. Erasing half as many rules as the table holds started one every 9 s, to clear traces in a sieve that such a table does not use.
An erasure now counts in full only if the sieve is in use or the rule had passed more than four buckets, and otherwise for a thirty-second.

## Figures

Thread time on one core of a crowded machine, Zipf 0.99, over five rounds of half a million edits. These changes were measured only together.

| Table | New table, ns a lookup | After edits, before | After edits, now | Longest 64 edits, before | Now |
|---|---|---|---|---|---|
| 128 MB | 28 to 32 | 80 to 125 | 42 to 44 | 29 ms | 0.18 ms |
| 1 GB | 36 to 39 | 117 to 137 | 53 to 65 | 0.22 ms (no rebuild fell in the run) | 0.16 ms |

An edit at 128 MB went from about 820 to 460 ns, by losing its share of the rebuilds. Sharing the work of the three functions that compute a rule's home, and a
quick way through the sieve, then took 7% of a rematch's instructions. A replica now spends about 3,000 instructions on a record of this mix, and no function has
more than a fifth of them. The next step would be to drop the nine fences that a turn which cannot be taken does not need; it was not tried.

## Page walks, again

A profile of a replica on one-core hosts put a fifth of a record in the allocator, on the prefetch of the block that is 16 allocations away. As for lookups, a prefetch
holds up the core until its page walk ends, and a lone one overlaps with nothing. These are µs of thread time for a record on 0.5 GB, without and with half the matches
changing, as medians of three alternate runs on a crowded machine. Runs of one build differ by up to 40%, so only the first step is surely real.

| Change | Time | Instructions |
|---|---|---|
| None | 0.38, 0.59 | 2,216, 3,564 |
| Fetch 8 blocks together | 0.35, 0.54 | |
| **Fetch 16 together** | 0.25, 0.39 (worst 0.33, 0.54) | |
| That, and look up 32 edits ahead in place of 64 (dropped) | 0.35, 0.55 | |
| **16 together, and a number's 12 tags in one comparison** (another sitting, against 0.30, 0.47) | 0.25, 0.37 | 2,069, 3,375 |

So a replacement meets the aim of 300 ns, and a new match, at about 480, does not. It makes 15 locked instructions, and each waits for the stores before it.

A lone replacement on 3 GB spends 1.1 µs in `prepare()`, 0.37 in `commit()` and 0.17 in freeing. The floor is two misses in a row, the bucket and the rule, at about 0.5 µs each.
The heap's record of the old block was a third, and is now fetched beside the rule. That left the median alone, and took about a tenth off the p90 and p99 of the whole (2.2 to 2.0 µs, and 2.95 to 2.6).

Not kept: clearing each `Result` by a call in place of `rep stos`, which the profile blamed for 2% and which changed nothing measurable. Not tried: leaving a rule's unused bytes
unwritten, since they stand for a payload that a user would write.
