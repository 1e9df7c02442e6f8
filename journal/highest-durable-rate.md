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

## After applying in stages

[Checkpoints](frozen-checkpoints.md) left the coordinator's applier, [the side table](side-table-in-slices.md) went on huge pages, [replacements are staged](applying-replacements.md#in-stages), and
[the directory's search](compact-replica.md#time) starts from a guess. Also, a writer in a large heap keeps 32 MiB of freed blocks. With 8, the frees of one grace period overflowed, and searching for them again
took 5% of the applier. A flat 32 MiB failed `upgrade-fails-on-half-full-heap`, whose heap is 64.

On a machine of 32 cores that ran nothing else, a3eb422 and 5fd22fd ran in turn, with 12 GB and six serving cores. Each was offered 1.5 million a second, for 4 s with one reader,
and with 4,096 for 5 to 7 s before and 13 to 15 s after. The hypervisor held cores back for 11, 127 and 1 s in the runs before, and for 23, 238 and 5 s in those after, so the second pair says little. A profiler ran in the first pair.

| | Before | After |
|---|---|---|
| Millions a second, with one reader | 1.01, 1.30, 1.50 | 1.49, 1.32, 1.50 |
| Their p99, ms | 104, 110, 47 | 76, 345, 48 |
| With 26 readers, one a core; third pair only | 0.84 | 1.07 |
| With 4,096 readers on those cores | 0.67, 0.70, 0.86 | 0.89, 0.64, 1.28 |
| Their p99, ms | 236, 218, 1,080 | 1,677, 5,679, 288 |
| The host's applier there, ns a change | 1,440, 1,380, 1,150 | 960, 1,080, 730 |
| The same, 8 s after a reload; second pair only, millions a second | 0.55 | 0.97 |
| Pulses of 200,000 inserts and deletes a second, p50 / p99 in ms | 11 / 33, 17 / 60, 7.0 / 30 | 9.5 / 30, 52 / 143, 6.2 / 18 |
| A leaf's agent at 50,000 a second; third pair only | 13.0% of a core | 11.9% |

**All three aims are still missed:** the rate, 10 ms for pulses, and 7% for a leaf. A p99 of seconds is the benchmark's own writer falling behind its schedule.

### Why readers lower the rate

It is their work, and not their number. In the quietest pair, 26 readers cost as much as 4,096 did. Every serving thread slows, even the benchmark's writer, which shares no memory with the table:
alone it offers 1.5 million a second, and beside 26 readers it offered 1.07 and 1.2 million on a whole core, with none refused in the first of those. So the readers take something that all cores share. That may be the last cache
and the memory, or the other halves of the serving cores; the virtual machine has no counters that could tell. The often quoted 707,000 also came just after a reload, and before the gains of the first section.

So beside busy readers, one writing thread of this benchmark cannot reliably offer the aim. The applier's time there is mostly waiting for memory: a third is in its prefetches and first touches.

### What is left

- A new block of 256 bytes is four cold lines, of which a rule uses one. Not clearing the other three would save up to an eighth of the applier's time.
- In a pulse the applier is busy for over half the time, and each edit takes the phase and the ring from every reader. [One epoch for several edits](applying-replacements.md#in-stages) would end that.
- Applying is only two fifths of a leaf's time, at about 1 µs a change, since each batch finds the caches cold. The rest is for each batch: waking, TLS, decoding and the report.

## The driver was the first limit

[A trace](pulses.md) showed the writer 1.7 to 2.1 s behind its own schedule at the median, while the rest of the path took 15 to 45 ms. The driver's readers polled two variables on the writer's stack, each callback was allocated,
and each change read the clock twice. With those three mended together, nearly the same code took 1.26 to 1.33 million a second where it had taken 0.95 to 1.01, on another machine of the same kind. **That is no gain of the product's,**
and 0.5.0 was not timed with the mended driver.

Now the host's applier binds. It is busy for 88 to 97% of the time, and changes queue in front of it. A replacement takes 610 to 650 ns and its free 25 to 33, where the aim leaves 667 for everything. With one reader it took 420.
[Three runs](pulses.md#result) took 1.17 to 1.40 million, so **the aim is still missed.**

| Change | Gain by itself |
|---|---|
| The LEB128 loop is unrolled | 80 of a record's 2,020 instructions |
| A record's sums and checks are inline | Not timed by itself |
| A new block's last three lines are cleared with non-temporal stores, and not fetched. Not kept | None: 212, 289 and 184 ns became 218, 296 and 185, in turns within a run |

Not clearing those lines at all was not tried: they stand for a rule's payload, so that would shrink the job. Decoding on the loop's thread, about a tenth of the applier's time, is the next step.
