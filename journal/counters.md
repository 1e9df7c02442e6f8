# Counters

Counts must be exact, outlast a reader's death and a replacement, and cost under a tenth of forwarding, which takes 100 to 200 ns a packet.

| Where a count lies | Against it |
|---|---|
| In the rule's block | Every core writes one line, and a replacement must carry over what readers still add |
| In an array for each processor | 4,096 readers and 65,536 counters take 4 GB |
| In an array for each core, with the place in the rule's block | The block has no spare bytes, and a load would have to give out places while it builds |
| The same, found by a hash of the rule's key | Chosen. Versions and loads share a counter with no work, and the agent only adds and removes keys |

## Homes and columns

At first a counter was only its column of cells. That tied a change to the host's [number of cores](bugs/counters-outgrow-the-room-on-many-cores.md), and to [its slowest reader](bugs/counter-churn-waits-for-a-stalled-reader.md).

| Option | Against it |
|---|---|
| The hosts' core counts in the log, and held columns against the cap | Adding one large host would shrink everybody's room, and a writer cannot tell which replacements make a counter |
| At most 120 rows, which cores share | On a large host, readers would always write each other's lines |
| Columns that give way when the heap is full | Giving way waits for readers, and taking them back can starve a load |
| A generation in each cell, so that a column is used again at once | A cell of 16 bytes has too few bits, and one of 32 doubles the memory |
| A home of 80 bytes for each counter, and a column whenever there is one | Chosen |

A counter with no column counts in its home, by compare-and-swap. A home's words only rise, and rise between owners, so a late addition fails and the home needs no grace period.
Columns take only what the room counts for them, or what a host with over 127 cores has beside its heap. When counters go, those in later pages count at home for one grace period, and then move down.
The price is room: one counter can keep a page of homes, so a table with counters counts up to 14 MiB for them, where it counted 2.

## Time

`counters-bench`, on one busy core of an AMD EPYC of family 26, with 300,000 rules, bursts of 32 and no huge pages. The figures are what counting adds to each packet, in ns.
The last two columns are of two runs each, in turn. The machine's load was 50 to 100, so a difference of 3 ns means little.

| Counters | Packets are for | Two locked additions | A restartable sequence, prefetching in passes, and a chained hash | Homes, an index of lines, and runs added up first |
|---|---|---|---|---|
| 300 | Any rule | 2.5 | 2.0, 2.9 | 1.4, 2.3 |
| 1 | That rule | 5.0, with runs added up first | 6.2, 7.2 | 2.2, 2.8 |
| 4 | Those | 28 | 5.0, 5.3 | 7.0, 10.4 |
| 300 | Those | 35 | 4.3, 4.9 | 8.4, 15.4 |
| 65,536 | Any rule | 43 | 13.5, 18.9 | 14.5, 16.8 |
| 65,536 | Those, evenly | 68 | 18.1, 24.2 | 17.2, 19.2 |

The index has one miss fewer than the chain, and more instructions, so a few hot counters got slower. Adding up runs by itself took the second row from 9 to 14 ns to under 3.
What is left with 65,536 is two misses in a row for each burst, the index's and the cell's. Not reading the rule's `counter` note gained nothing that showed.
A locked addition takes 6.6 ns there. A lock for each core, taken once a burst, was not built, since a forwarder that is killed would keep it.
[filtering.md](filtering.md) has the cost in a real forwarder.
