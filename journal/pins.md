# Pins

**The problem.** A reader that needs one object across I/O or `co_await` had two choices. A guard holds up every free in the domain, and a count of references leaks when its holder is killed.
A pin had to delay one free only, survive its holder's death, count against the cap, cost under 50 ns, and add nothing to a section or a safe point.

**The floor.** A pin is taken inside a section, and a freer acts only after that section has ended. So unlike a hazard pointer it needs no fence and no second look at the slot. One store would do.

## Where a pin is recorded

| Design | Verdict |
|---|---|
| A count in the block's state word | A dead holder's share cannot be told from the others'. Not built |
| A hash table by block, with a count for each process | A freer's question costs one cache line. But the usual pinned object is a popular one, such as a configuration, and all its pins would share a line. Not built |
| A word for each pin, and a mark in the block's state so that freers skip unmarked blocks | Structures, adoption and the writer's plain store all compare or overwrite that state, and each would need an exception. Not built |
| **A word for each pin, in groups that processors keep to, which freers read** | Chosen |

A word is taken by compare-and-swap, and not by a store into a group that its processor owns. With ownership, an idle processor that once had many pins would keep their words from everybody.
The word holds the process's token, which is never used twice, so a housekeeper that is paused after proving a death cannot clear a newer pin.

## What a freer does with a pinned block

It copies the queue's entry to a queue of parked entries, and passes the original. Entries were already safe to duplicate, so the cap, the counters, exports and adoption needed no new record.
The alternative was to hand the entry to the pin, which would have needed its own accounting, and a further hand-over for each of a block's pins.

A moving entry can slip past anyone who reads the queues one after another. There are three such readers: the sum under the cap, a barrier, and the sweep of a structure. Each has a counter that the mover raises.
One counter for all three would let steady parking starve the last two.

## What went wrong first

- **Reading all pins for each batch of frees.** We expected batches to grow and hide the cost. But a writer collects after each call, so its batch stays at one.
  On a busy machine a replacement took 0.15 µs beside 100 pins, 10 µs beside 10,000 and 4.8 ms beside a million. With a copy of the pins that is renewed for at most a tenth of the time, the last two became 0.17 µs and 0.40 µs.
- **Shrinking the table with one mark for all of it.** Any pin that was taken during the search cancelled the mark, so a table that was in use never shrank. The mark now names the groups that are to go.
- **A writer's allowance under the cap** would have been used again as soon as its entries were parked, without limit. Each move now revokes the allowances. We saw this on paper, and `PinnedBytesFillTheCap` checks it.

## Why pins are off by default

A process of release 0.7.0 runs frees and knows no pins. A pin cannot stop it: changing the block's state makes that process drop the free, and a later retirement simply reads the new state.
So a domain with pins has segment version 6, which 0.7.0 refuses. Other domains keep version 5, so that both releases can share them during an upgrade. The default can change once 0.7.0 no longer matters.

## Checks of the tests

With the revoking of allowances removed, `PinnedBytesFillTheCap` failed. With a freer that ignores the pin of the second block in each batch, the external checker reported frees under pins within a second.

## Many pins on many threads

A pin cost 170 to 270 ns when 24 threads each held a thousand or more. A processor gave up each group that it filled, so groups passed from core to core.
It now keeps its filled groups until the next roll call. That [gave](figures-of-0-8.md#pins) 97 ns with 1,000 pins each, and 84 with 10,000 in one longer run on a busy machine.
A run of 0.2 s with 10,000 took 1,610 ns, probably because the search for a first group now passes over everybody's kept ones. What remains has not been profiled.

## Not done

A release wakes nobody, so a parked free waits for a housekeeper's next review. A pin on a block inside a structure does not count against the cap, because that block was never retired by itself. The map gives no pins, since its values move.
[performance.md](../docs/performance.md#pins) has the figures.
