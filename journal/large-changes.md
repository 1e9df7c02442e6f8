# One change of 100,000 edits

**Problem.** A change held 4,096 edits and 256 KiB, and one policy can expand to 40,000 rules. The only atomic way was a load, which costs in proportion to the table.

**Roofline.** A staged edit links a new version and unlinks an old one, as a replacement with a new match does. That takes about 0.6 µs, so 60 ms for 100,000. The record has 1 to 3 MB.

Staged versions were already unseen until one store of the phase. Three limits stood in the way.

| Limit | Options | Chosen |
|---|---|---|
| The writer's journal lists 16,384 touches | A larger one takes 3 MB at each of eight desks, and changes the table's format. An extent for the change can fail on a full heap, just when rules must be deleted | Earlier touches wait in private memory. A successor finds them by their lifetimes, in one pass over the index. So only recovery costs in proportion to the table |
| A record has 256 KiB | Parts and a commit record would keep batches small. But half-sent changes would enter checkpoints, and need an owner, a limit and an end | One record of up to 8 MiB. Links already bear a batch that takes longer than their timeout |
| A listing follows the last 65,536 edits | A larger ring changes the segment, and only moves the limit | A larger change makes a listing start again, as a load does |

Only a replica's writer makes such changes, since its turn cannot be taken while it is paused. A table with rival writers keeps its limit of 8,192.

## Time

Through `RuleClient`, until in force, on 10 million generated rules. Both agents and the client shared four cores with compilers, so compare the figures only with each other.

| 100,000 edits | At first | Now |
|---|---|---|
| Replacements of distinct rules | 159 to 309 ms | 144 to 191 ms |
| Replacements of random rules | 427 to 598 | 146 to 187 |
| Insertions | 185 to 287 | 161 to 200 |
| Deletions | 68 to 135 | 68 to 103 |
| Insertions of 64-byte rules by `rules apply --wait`, the whole command | 181 and 224 | 161 |

On a real policy of 742,000 rules, twelve such changes in a row took 0.9 to 11 µs an edit. The first four, seconds after its load, took 4.4 or more, and the last four at most 2.

- The judge entered every edit in an ordered map. It now enters only those whose number may come again, which a hash of the numbers tells.
- More than 64 repeats in a whole change made it merge all edits by key, which doubled the time of random replacements. It now merges only the numbers that have so many.
- Prefetching a whole record at once is useless at this size. The judge, the staging and the unlinking each fetch a little ahead.

Changes that are logged behind a large one wait for it. Applying them meanwhile would give verdicts out of the log's order.
