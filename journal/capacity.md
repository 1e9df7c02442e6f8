# One rule for capacity

## The problem

[The room](room.md) was judged by spans, and by the peak of each of 112 sizes of block. Nobody could work it out by hand: ten rules took 8 MiB, and a deletion might free nothing.
The prediction was no true bound either, so packing and an overdraft stood behind it. Both began only after a record had failed, and each bred bugs.

## The options

Blocks of many sizes that never move must waste memory in the worst case. So a rule either gives all blocks one size, or counts the past, or moves blocks.

| Option | Why or why not |
|---|---|
| One size of block, with long details chained | Nothing fragments. But a rule's details follow it in memory, and programs built with 0.7.0 read them there. It was not built |
| One size for each table, chosen at its load | One long comment would make a table of 43 million rules grow by half, or be refused |
| Count each size's peak, with its unfreed blocks | It is a true bound, but five sizes would leave a table no room, and it is harder still to work out |
| Rebuild a scattered table from its own rules | One mechanism would serve both stores. But it needs a second copy of the table just when the heap is full, and stops the applier for seconds |
| **Count sizes alone, and let each member keep its blocks together** | The log says what a table may have, and knows nothing of where it lies |

So blocks still move, and a member still has address space beyond its heap. What changed is that neither is a repair of a wrong prediction, and no verdict depends on either.

- The **slack** is always open to the agent, so no try fails. A host that is behind only its own readers gets none, since nothing bounds what waits for them.
- The **tidier** acts when the spans in use pass the heap, and only while frees flow. It closes the sparsest spans and copies their blocks into the holes of the rest. Closing is one swap of the span's pool, where the packer had to take every free block as a filler.
- It also moves what the packer could not: indexes, and a coordinator's leaves and details.

While frees are held, edits allocate at most the cap, and a load needs the members' word. So the spans in use stay within the heap, a few caps and the indexes of those edits.
That is an argument and no proof: the tidier runs beside the applier, and a large index needs a run of spans. A record that still finds no block has the tidier run at once, gathering spans at the bottom, and is tried again.

## Tables share spans

A table was a heap structure, which owned its spans so that it could be freed whole. That cost 2 MiB for each size in each table, and allowed 1,023 structures.

| How to tell whose a block is | Why or why not |
|---|---|
| Walk the old table's index | A killed builder would leak its blocks, and each store would need a walk of its own |
| An array of owners in each span | A sweeper could read a span whose memory had been given back |
| A second word in the side table | 8 bytes more for each block, and one more cache miss for each replacement |
| **15 bits of the block's version** | The claim's own swap writes them, so they cost nothing, and processes of 0.7.0 keep them unawares. The version then repeats after a billion changes to one block |

A load still takes spans of its own for each size of which one thread adds 8 MiB. Otherwise its blocks would fill the old table's holes, and keep all of that table's spans in use.

## Emergencies

Half of the reserve for each table let two tables block a third. A fixed share for each of 10,000 tables would be too small for a flood of mitigations.
So a table may borrow half of what the others have left, and always 32 KiB, which its own 128 KiB have paid for.

## Figures

With 43 million rules of 256 bytes, a host and a coordinator took 15.033 GB of `/dev/shm` eight seconds after the load, and 15.029 GB under release 0.7.0. Each ran once, and the coordinator may still have been giving memory back.

In six random histories near the room, one host ran 0.7.0 and one the frozen rule. They ended with the same rules, through 175 refusals for lack of room.

## What is left

- A domain with no slack has only the tidier, which there keeps a cap's worth of spans empty. A change can wait for held frees in it, and the ends of spans are not covered.
- A table from before the upgrade keeps its own spans until it is loaded anew, or the tidier needs them.
- The memory of edited numbers follows from a table's past, so no size counts it. It now grows in steps, but 500 small tables that each go through 200,000 numbers would fill the least slack.
- Counters have one limit for all the tables, with no reserve.
