# Applying records quickly

**Problem.** Every host applies and frees every replacement. At 50,000 a second on a 1 GB table that took about 13% of a one-core
machine, where the whole agent should take under 10%, and 250,000 a second could not be kept up.

`classifier-bench replicas --gigabytes 1`, on the family 25 machine, medians of three alternate runs:

| | Before | After |
|---|---|---|
| Applying and freeing a record | 0.90 µs, each batch freed at once | 0.31 µs, with 5,000 frees held back |
| Restoring a snapshot into a new replica | 1.58 s | 0.26 s |
| Filling 12 GB on 32 cores | 3.8 s | 2.8 s |
| An update in the log | 8 bytes | 5 |

## What it was

The guess was misses on the bucket and the old rule, taken one at a time. But those were already prefetched, for the first 1,024
records of a batch. The profile showed other things:

1. **A failed store forward.** The search took 230 ns a record with its bucket and rule in the cache, and 81% of that was on one
   load from the stack. The tuple's mask was written as 16-bit fields and read back as words. Such a load waits until every earlier
   store is in the cache, and the earlier stores were the clearing of the new block, which missed. The clearing had been put first on
   purpose, to overlap its misses. Masks and packets are now assembled in registers, and the block is written last.
2. **The heap's own misses**: the old block's state word, the search for a free block, and the free itself on another thread. With
   frees held back as a cluster holds them, these were 1.0 µs of 1.1. The old benchmark freed each batch at once, and so hid them.
   The heap now prefetches and caches blocks (fast-writes.md), and the replica frees on the thread that applies.
3. Each record was decoded twice and searched for twice, and entered a read section of its own.

## Options

| Design | Why or why not |
|---|---|
| A rolling prefetch, a few records ahead | Prefetches among other work cost four times as much as in a loop of their own (classifier-lookups.md). Not built |
| **Groups of 64: hash all, prefetch buckets, prefetch rules and state words, apply** | Needs no new call between the agent and the replica |
| One batched `replace` for a group | Saves about 30 ns a swap. But the note that lets a successor finish an interrupted record is for one edit, and a group may name one rule twice. Not used |

## Restoring and filling

A restore erased and inserted each changed rule, after reading the whole table. It now replaces the rule, and a replica that has
applied nothing skips the reading. The generator tells the fill each rule's tuple, which spares three probes. 1 GB on one core takes
0.8 s, and in a new virtual machine more than half of a fill is the kernel clearing pages.

A snapshot still reads every rule: 0.25 s a gigabyte, on coordinators. A list of changed rules would spare that, but only for
generated tables, which no operator has.
