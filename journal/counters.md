# Counters

Counts must be exact, outlast a reader's death and a replacement, and cost under a tenth of forwarding, which takes 100 to 200 ns a packet.

| Where a count lies | Against it |
|---|---|
| In the rule's block | Every core writes one line, and a replacement must carry over what readers still add |
| In an array for each processor | 4,096 readers and 65,536 counters take 4 GB |
| In an array for each core, with the place in the rule's block | The block has no spare bytes, and a load would have to give out places while it builds |
| The same, found by a hash of the rule's key | Chosen. Versions and loads share a counter with no work, and the agent only adds and removes keys |

`counters-bench`, on one busy core of an AMD EPYC of family 26, with 300,000 rules. The figures are what counting adds to each packet, in ns, as the median of five rounds.

| Counters | Packets are for | Two locked additions | One restartable sequence, and prefetching in passes |
|---|---|---|---|
| 300 | Any rule | 2.5 | 4.1 |
| 1 | That rule | 5.0, with runs added up first | 6.5 |
| 4 | Those | 28 | 5.9 |
| 300 | Those | 35 | 8.8 |
| 65,536 | Any rule | 43 | 19 |
| 65,536 | Those, evenly | 68 | 30 |

A locked addition takes 6.6 ns there. The last two rows miss the aim: a packet then misses the cache for the rule's details, the bucket, the entry and the cell.
A lock for each core, taken once a burst, was not built, since a forwarder that is killed would keep it.
