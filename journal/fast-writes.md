# Making the write path fast, and the miss on bare retirements

## The problem

The target is twice Concurrency Kit's rate from 4 writers. We had a sixth of it, and `replace` took 215 ns alone on a core.
The same path cost a cluster's replica 1.1 µs a record. Its profile showed the search for free blocks, more than the swap.

## Where it stands

`gracetree-retirements`: 4 writers and 24 readers on the same 262,144 slots, 4,096 registered, 32 EPYC vCPUs, three runs of
1 s in turn. The first run had 16 s of hypervisor waits, the others under 2 s.

| Tracker | Flags | Million frees a second |
|---|---|---|
| gracetree at 8e7dd89 | | 4.3, 4.9, 5.7 |
| gracetree, one call each | | 7.3, 6.9, 7.8 |
| gracetree, one call for 64 | `--group 64` | 27, 31, 31 (again: 28, 32, 29) |
| The same with no readers | `--group 64 --readers 0` | 58, 44, 48 |
| Concurrency Kit, polling each 256 | | 22, 22, 25 |
| Concurrency Kit, polling each 4,096 | `--batch 4096` | 29, 37, 36 |
| Concurrency Kit, also prefetching as we do | `--group 64 --batch 4096` | 59, 84, 79 |
| DPDK, a token for 256 | | 36, 34, 40 |
| DPDK, a token for 4,096, prefetching | `--group 64 --batch 4096` | 100, 105, 108 |

**The target is missed.** The batch is six times our old rate, about level with Concurrency Kit as it is usually driven, and
0.4 of it at its best.

The benchmark gives every tracker the same slots, objects, readers and check. The peers take blocks from a private array and
survive no crash; we allocate from the shared heap. Two things were unequal, and are mended. Their pools had huge pages and
our heap did not. And Concurrency Kit scans all 4,096 records at each poll, so polling each 256 understated it.

`gracetree-bench-calls`, nanoseconds, one thread, the median of the same three runs:

| Call | 8e7dd89 | Now |
|---|---|---|
| Allocate 256 B, replace, free | 216 | 100 |
| The same in a batch of 64 (64 B) | | 50 |
| The same with 64 KiB | 237 | 123 |
| `retire` | 133 | 66 |
| `replace`, then `barrier` | 104,000 | 500 |
| Create a domain | 7.7 million | 10.8 million |

Creation is slower because each place now records 64 drafts. `classifier-bench replicas --gigabytes 1` went from 1.1 to
0.35 µs a record, in single runs on a busy machine.

## What limits it

Twice the best peer is 160 million a second. The last row of the table is little more than the harness, an exchange and two
cache lines taken from the readers, and it reaches 108. So no tracker could meet the target here.

Our own rate is bound by instructions. A batched replacement keeps three locked ones: claim the new block, swap the slot,
free the old block. Each commits a step that an adopter must be able to tell apart, and together they take 17 of the 50 ns.
The rest writes the draft's record, the intent and the queue entry, and checks the old block. With readers, the writers'
cores spent 45 to 48% in `replace`, 18 to 20% in `allocate`, 9% in freeing and 3% in scanning. The slot's swap is the only
large spot, 17 to 19% of the whole: readers take the line back after it is prefetched. The remainder is flat, and half as
slow again as on a quiet machine. We suppose that the vCPUs share physical cores, but could not see it from the guest.

A single call also waits the whole miss on its slot, 250 to 400 ns. A peer's loop is short enough for the processor to
start the next miss early. Ours is not.

## What was built

| Change | Effect |
|---|---|
| A batch is a loop of ordinary swaps, with one intent at a time | The crash argument and its model stay. The seat, the cap's fence and the queue's fence are shared |
| Slots are fetched 24 swaps ahead, and the old blocks' words 8 ahead | Most of the step from 7 to 30 million |
| The draft is made live by a plain store | One locked instruction fewer. The writer's section keeps the block from being freed first |
| Records are written in whole words | A batched replacement went from 90 to 63 ns, on a busy machine |
| A private stack of freed blocks for each size class | Mixed sizes and backlogs over 512 no longer search the side table |
| The writer remembers its earlier queues, and `Processor::open_gate` drains them | A replica frees its own backlog. Waking the housekeeper had cost 4% of a core |
| A search keeps up to 32 free neighbours, and prefetches them | After a stall most blocks come from searches: 5 became 10 to 14 million on a crowded machine |

The cache holds only hints. Its blocks stay free in the side table, so a paused writer strands nothing that a full heap
cannot take. A dead writer's cache is lost, so adopters add up the lost bytes and restore every hint at a sixteenth of the heap.

## Wrong guesses

- **That the locked instructions were the cost.** Seven take 40 ns. Going from seven to three, with shared fences, left a
  batched replacement at 100 ns. The larger cost was a 16-byte load of values just stored in parts: an `optional`, an entry's
  bit-fields, a draft's two bytes. Such a load waits for every earlier store. We had suspected this before, unrolled the
  stores and seen no change, because the copies were the compiler's own.
- **That prefetch distances mattered.** With 8 readers, blocks 16 or 48 ahead, slots 24 or 40 ahead and a second prefetch
  before the swap all gave medians of 47 to 54 million in seven runs, inside the spread of each.
- **That the housekeeper's share of the frees held us back.** Keeping it off busy queues gave 52 million, and switching it
  off 52, against 54.

## Not built

| Option | Why not |
|---|---|
| One commit that frees a whole run | A queue may hold a free twice, and only the block's own word tells the copies apart. A paused claimant would also hold the run |
| One ticket for a run | Reading the ticket after the swap is a cached load with no fence of its own |
| One swap that frees a block and claims it again | Saves about 10 of 50 ns. It needs a second way to free, and does nothing once `collect()` has run or an observer is set |
| Promising bytes ahead between calls | Saves one fence, but idle writers would hold part of the cap |
| Always hinting cached blocks | No loss at death, but stale hints pile up: one search in a 12 GB table could wade through 400,000 groups |
