# Frees and a heap that survive a kill anywhere

## The problem

A free must run exactly once, and nothing may leak or block, wherever a thread is killed or paused. Every list that we
sketched needed two steps to change, and a log to tell an adopter which had happened.

## Options

None of the losers was built. Each failed on paper.

| Option | Why not |
|---|---|
| A header in each block, and free lists through the blocks | A paused thread's late compare-and-swap can land on a user's data once the span has another size class |
| A cache of free blocks for each thread | A paused or idle thread strands it; 4,096 writers with 100 classes strand gigabytes |
| Claim a batch of frees with one swap | A paused claimant holds the batch, and its slots stop the ring from wrapping |
| One adopter for each dead thread | A paused adopter holds the dead thread's seat, and so every grace period |
| A shared total of retired bytes | It and the queue cannot change together, so each kill leaves it wrong; and every retirement writes one line |
| **A versioned word for each block in a side table; all else is a hint** | Chosen |

With versions, doing a step twice is harmless. A queue may hold a free twice, any thread may run any entry, and several
adopters may work on one body. There is no hand-over at all: frees belong to no thread.

The direction had each new block name its writer's intent. We leave the proof in the new block's own word instead, which
whoever unlinks it reads anyway. An erase has no block, so it writes a null that carries the writer's name.

## What it costs: the miss on bare retirements

The target was twice Concurrency Kit's rate. `gracetree-retirements`, 4 writers, 24 readers on the same slots, 32 vCPUs:

| | Million frees a second |
|---|---|
| gracetree, first version | 5.1 |
| gracetree, write path inlined, slot and next block prefetched for writing | 5.9 |
| Concurrency Kit | 32 to 35 |
| DPDK, a token for each | 6.2 |
| DPDK, a token for 256 | 55 |

We are at a sixth of Concurrency Kit. One replacement has seven locked instructions (claim, seat, cap, swap, publish the
block, publish the entry, free) and writes an intent and a queue entry. The peers have one exchange and a private array, and
survive no crash. Alone on a core, `replace` takes 210 ns. The profile is flat: 38% in `replace`, 19% in `allocate`, 6% in the
clock, 6% in freeing. We guessed that store forwarding through the 64-byte entries was the cost; unrolling them changed
nothing measurable. With readers, the miss on the new block and the miss on the slot each wait at their own fence, where a
peer's overlap. Only a batched call, with one intent and one fence for many slots, could close the gap. The main job needs
1% of the present rate, so we did not build it then. [fast-writes.md](fast-writes.md) has the later design and figures.

## What failed

- **Huge pages at each growth.** `MADV_COLLAPSE` first waits for a worker on every core. On a busy machine one allocation took
  0.5 s, and hundreds of writers queued for seconds inside their sections. It moved to `Domain::reserve`.
- **`fallocate` to avoid SIGBUS.** It takes the file's lock, so the queue moved there, with each waiter growing the heap by a
  span of its own: 4.7 GB for a 1 GB table. `MADV_POPULATE_WRITE` takes no such lock. Committing *before* taking the span
  makes racing allocators help with the same one.
- **A retirement that needed memory.** On a full file system the first queue could not be committed, so nothing could be freed.
  Sixteen are now committed at creation.

## Do the tests catch a bug?

Seven were planted one at a time: the verdict taken from the slot alone, drafts not freed, a claim not requeued, `already_ran`
ignored, an erase not witnessed, a free one grace period early, and no enlisting. Six failed the crash or torture tests. The
unwitnessed erase passed, because the victim happened never to be struck in an erase. `Overwritten` in `crash_test.cpp` was
added for it, and fails with that bug.

## Five assumptions that random faults had not met

Each was found by reading the code against the manual. The first four have a test in `crash_test.cpp` that failed before its fix.

**A slot outside the writer's mapping is private.** An adopter cannot read such a slot, so it judged the swap undone and freed
the draft. But a process that opens a domain twice has two mappings, and the slot may be a root that everyone reads. A kill just
after the swap left it pointing at a free block. Finding the offset through the other mapping needs a list of mappings on the
replace path, and misses a user's own shared memory. So a swap in doubt frees neither side, and leaks one.

**A draft is dropped while its thread lives.** A supervisor may destroy a dead thread's processor, and its drafts go first.
Dropping one read the place's record, which by then named the next thread's draft, and freed that. Keeping the claim in the
`Draft` would make every one larger. A drop now makes the check that the processor's destructor already made.

**Descriptors 0 to 2 are taken.** In a daemon that had closed them the segment got one, and anything printed overwrote the header,
or lengthened the file so that it no longer opened. Moving the descriptor afterwards leaves a moment for another thread's
output. So the gaps are filled first, with descriptors that can be neither read nor written.

**Every process has the same monotonic clock.** A time namespace shifts it. A housekeeper that was a day ahead, and was killed,
left a lease that nobody would take over for a day. Distrusting far-off times would need a rule for each of a dozen fields. The
clock now subtracts the namespace's offset, which is read when a domain is opened.

**The kernel marks only a dead thread's mutex.** See [seats.md](seats.md#the-kernels-mark-can-be-wrong).
