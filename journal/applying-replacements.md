# What a replacement costs a replica

The aim was 20 bytes and 300 ns. `classifier-bench --gigabytes 1 --threads 4 replicas` applies 3 million records in batches of 500, with 5,000
frees held back. All figures here are from 32 cores that compilers kept full, so compare them only with each other. There 0.3.0's
record, which was a generated rule's index and no real edit, took 260 to 340 ns; on a quiet machine it takes 240.

## Bytes

A record names its rule by number and carries only the fields that the writer gave. A match is two bytes of codes for the usual
prefix lengths, port ranges and protocols, and then only what those leave open. With a random 32-bit action, that is 10.4 bytes, or 18.3
if half the matches change. Sending only the changed *parts* of a match would save about 4 more. It was not built: the writer
would have to know the old match, and two rivals' parts would merge into a match that neither asked for.

## Time

The floor is the heap's: one allocation, one swap and one free, with four locked instructions that each wait for the new block's
stores. That is about 155 ns here. Three dependent misses (number, slot, rule) are overlapped 64 at a time, for 45 ns more.

| Step | Same match | Half change |
|---|---|---|
| Judge each record, then call `Writer::apply` | 700 to 820 ns | 950 to 1,200 ns |
| Keep the turn for the batch, find the rule once, and prefetch the new match's bucket | 305 to 350 ns | 510 to 650 ns |

The guess was that cache misses were the trouble. The profile was flat instead, and showed three other things. Its shares are the only
measure of each by itself, since they were removed together:

| Cost | ns |
|---|---|
| Finding the rule twice, with a view that guards against writers although the applier is the only one | 100 |
| Copying results and optional rules. A match has 22 bytes and 2 of padding, so its copies overlap, and each later load misses store forwarding and waits for the new block's cold stores | 150 |
| Taking the turn's robust mutex, settling, and reading the totals twice | 110 |

So `Replacer` takes the one case that needs no judging: a single replacement, of the same size, of a rule that is alone with its number.
Every other record drops the turn and goes the long way, and one random test compares both ways with a model.

Applying a run of records as one swap of many slots would share two of the fences, for perhaps 30 ns. But the agent notes each record's
verdict before it gives the next, and a successor would have to work the verdicts out again from the mark. It was not built.

A new match costs about 370 ns more than an old one: the new version is linked, the old one unlinked, both indexes are updated, and
the phase is swapped three times. Half of that is choosing the tuple, which hashes the match up to four times. That is the next thing to try.

A second look, by the profile's share of the heap's unchanged work, found little:

| Change | Gain |
|---|---|
| Decode a record's conditions in place. Two copies of a new `optional` missed store forwarding | About 12 ns of 37 for decoding. Kept, though whole runs vary by more |
| Prefetch 32 or 16 edits at a time instead of 64, since finding a rule still waited at all three of its loads | None at 32. At 16 the finding gains 10 ns and the prefetching loses 25. Not kept |

Of about 330 ns, the heap has 150, waiting for prefetches 65, finding the rule 40 and decoding 25. To reach 300 takes the shared fences above.

A third look aimed at 250 and 400 ns, and **missed**. The table had 3.4 million rules. Whole runs varied by a factor of two, so the variants took turns every seven batches in one process.
The quickest fifth of the batches took 290 to 430 ns in most runs, and 415 to 670 with half the matches new. The same memory traffic with nothing else took 80 to 88.

| Change | Gain |
|---|---|
| Fetch one new block at each allocation, not 16 at once | Loses 20 to 110 ns |
| Fetch 16 first lines at once, and the other lines one block at a time | None |
| Read the old blocks instead of prefetching them, in case prefetches are dropped | None |
| Groups of 32 or 16 edits, with that | None; loses 10 to 30 |

So the order of the misses is not the trouble. Per record, finding the rule has 96 ns of about 480, the three prefetch passes 120, the swap 64, the allocation 40, decoding 46, the free 25, and the notes for listings and watchers about 45.
The floor has no intent, verdict or totals for each record. Coming near it takes one intent and one verdict for a whole run of records, which changes `Replica` and the heap's recovery. That was not built.

## In stages

Three looks had blamed cache misses and fences. But a table of 3,000 rules, which fits the cache, took 427 ns where one of 8 million took 610, and callgrind counted **3,000 instructions** a record.
Eight layers each checked, located and copied again. The commonest sample in the swap was a locked add that waited for the new block's cold stores.

So 64 edits are now prepared together, and each then takes effect by itself:

1. One search of the index by number gives the slot, and shows that no other rule has the number.
2. The slots, the old blocks and their states are fetched, for writing.
3. Thirty-two new blocks are claimed in one loop and cleared in another, so no locked instruction waits for a cold store.
4. Each record copies one line, writes its journal and its intent, and swaps. A `Series` admits the bytes of many frees at once, and announces them once.

That leaves three locked instructions of six, and 1,960 instructions. Single insertions and erasures are still judged, but keep the run's turn and its series, and write the phase once where they wrote it three times.

| Step, with the variants in turn on a busy machine; median ns | Same match | Half change | Inserts and deletes |
|---|---|---|---|
| [The side table in slices](side-table-in-slices.md), 16 million rules | 429 to 369 | | |
| The stages, the series, and shorter ways through decoding and the history, 8 million | 278 to 220 | 457 to 369 | 669 to 573 |
| `-fno-semantic-interposition` | 100 instructions; the time was lost in the noise | | |
| All of them, with Zipf keys and three readers | 340 to 232 | 724 to 584 | 1,259 to 718 |

`classifier-bench --gigabytes 1 --threads 4 --skews 0 replicas` then ran in turn with a3eb422, on a busy machine. The same match went from 371, 322 and 314 ns to 219, 214 and 251. With half the matches new,
527, 506 and 467 became 392, 366 and 423. So the medians meet the aims of 250 and 400, and the worst runs just miss them.

| Not kept, or not built | Why |
|---|---|
| One intent and one verdict for a run | It would save about 20 stores and one swap, or 25 ns by estimate. But a listing counts on the revision rising in the very step at which lookups see the change |
| One epoch for several new matches | The same, and the judge would have to see changes that are not yet committed. It is what readers would gain most from: the phase and the ring are a fifth of the time beside three readers |
| Fetching the ring for writing beside the phase | No gain that six runs could show |
| Decoding on another thread | It is a tenth of the time, and a leaf's loop and applier are one thread |

## A whole table

The first load of 43 million rules takes 21 s: 4 s to parse 3 GB of text, 2 s to store a 630 MB image, 5 s for the kernel to zero the
pages, and 10 s to build, with the coordinator doing the same on the same cores. Zeroing is the floor that matters, as it is a quarter of the
CPU time in the profile of the 1 GB benchmark. Reading a pipe was at first far slower under load, since each 64 KiB that it gave got a thread of its own.

[following-the-manual.md](following-the-manual.md) has the whole job at that size.
