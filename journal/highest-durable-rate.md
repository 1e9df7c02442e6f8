# What bounds the highest durable rate

## The problem

One host took about 700,000 of 1.5 million replacements a second, before and after [the new path](path-of-a-change.md). The aim is all of them, with p99 under 50 ms.

## The roofline

A table of 12 GB with one reader was offered 1.5 million a second for 24 s, on five serving cores that compilers shared. It took 1.1 million. Each thread's time comes from the scheduler's counts.
At the aim, each has 667 ns.

| Thread | ns a change | Millions a second, on a core of its own |
|---|---|---|
| **The host's applier,** which was never idle | 780 | 1.3 |
| The coordinator's applier, between checkpoints | About 550 | 1.8 |
| The same, with a checkpoint of 5 to 6 s after each 9 million changes | 1,200 | **0.84** |
| The writer, with the benchmark's own clock, dice and callbacks | 440 for each offered | 2.3 |
| The client's thread; the host's loop; the root with its flushes | 250; 180; 200 | 4 or more |

The disk, the credit, the pacer and the caps set no limit: the agent refused nothing, and the root had no queue. Changes queue before the host's applier until the client has 65,536 in flight, and it
refuses the rest. That is the median of 60 ms. The p99 of half a second was first taken for a stall of the disk, but no timed call took over 64 ms. It is the writer falling behind its own schedule.

The coordinator may lag by half of `log_limit`, or 27 million changes. So its limit would show only after about 40 s at the aim.

## What changed

Whole runs vary by more than these gains. So each batch drew its variants at random, and was timed on the thread's CPU clock: 3,039 batches of about 5,800 changes, with 8 million rules. The median was
620 ns a change, and each figure is good to about 3.

| Change | Gain by itself, ns | |
|---|---|---|
| The replica gets a batch in runs of 512 records. Decoded whole, a batch outgrew the core's cache | 45, and 8 on the coordinator | Kept |
| `named_bytes`, which a writer reads for each change, leaves the cache line that the applier writes for each | 34 | Kept |
| The history's ring is fetched ahead | 23 | Kept |
| The old blocks' states are fetched in a loop of their own, so that page walks overlap | 16 | Not kept: it needs a new call of `Processor` |
| The slot and the old block are fetched for writing | 7 | Not kept |
| The states of blocks to free are fetched in a loop of their own | 4 | Not kept |

In turn, for 5 s each with 8 million rules, on the same shared cores:

| | Millions a second | p99 until in force, ms |
|---|---|---|
| Before | 1.35, 1.33, 1.21 | 64, 98, 171 |
| After | 1.37, 1.40, 1.46 | 82, 76, 64 |

**The aim is still missed.** The run of 12 GB with 4,096 readers was not repeated, and why it took only 700,000 is not shown. Its readers compete for the cache and the memory, which is the likely cause.

## The plan

1. Let a coordinator that is behind apply on before it writes a checkpoint, while the log has room. A checkpoint for each 384 MB, not 128, would give 1.3 million. More takes writing it beside the applier.
2. Put the heap's side table on huge pages. Each span's states lie on small pages of their own, and the profile gives a fifth of the host's applier to fetching them. That changes the segment's format.
3. Decode on the host's loop, which has time to spare, and keep [one intent and one verdict for a run](applying-replacements.md).
4. The coordinator's search of its directory is a third of its applier's time, nearly all of it misses in the groups' vectors.
