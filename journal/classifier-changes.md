# Whole changes, growth and paused writers

**Problem.** In 0.3.0 each edit was its own swap. A load or a new match was several, so packets got answers that neither
policy gave, for good if the loader was killed. Capacity was fixed, finding a rule by number read the whole table, and
erasures left traces that made lookups up to 500 times slower. Lookups were to stay within 5%, and a rule's first cache line
was full.

## How a lookup sees a change whole

| Option | Why or why not |
|---|---|
| Stamps by address, and a repeat of the packets that they cover (0.3.0) | Gives each packet *some* moment of the table, but cannot hide half of a change. A writer killed between an insertion's two stamps let a lookup return a rule that never won |
| Birth and death in each version, with the dead unlinked after a grace period (Open vSwitch) | The plainest reader. But the old version then waits for two grace periods, and that time is the project's number. Not built |
| A pointer from each new version to the old, and tombstones for erasures | One grace period, but tombstones pile up behind a stalled reader, and there were no 8 bytes left. Not built |
| An undo log that readers roll back through, with no marks in blocks | No change to blocks. During a change of 4,096 edits each burst would test 8,192 entries, about 260 µs by estimate, and for ever after a killed writer. Not built |
| Repeat the packets that a changed match covers | Starves under a hot rule that changes at full speed. Not built |
| **Birth and death in each version, unlinked at once, and a ring of the last 64 unlinked** | One grace period. A reader needs only the entries made during its own burst. They were retired after its section began, so they are safe to read |

The search itself did not change. It finds the best of *all* versions in the index, and that is the answer if it is visible. So
lifetimes are read only when a change overlapped the burst, and the usual cost is two loads of one line for 32 packets.

The 8 bytes came from testing a packet against the rule's own `Match`, whose first 16 bytes already hold the start of every
interval, in place of a second copy. That also paid for the flags. A packet carries its flags as two masks, "known set" and "known
clear", so that a trace with no flags, a capture and a later fragment are all one `and`.

**A single replacement stays one swap**, and does not touch the line that readers poll. The first plan let the new version inherit
its predecessor's birth. That is wrong: insert a deny rule, then change the rule under it to allow, and a lookup that began before both
returns "allow", which never won. So the version is born in the current epoch, and an older reader that meets it starts again.

## Growth and age are one mechanism

Rules cannot move within an index, since a move is two swaps. Extra levels of buckets would cost every lookup a miss. So a second
index over the *same* rule blocks is filled by the edits themselves, 2 buckets an edit, and takes over with one swap. Its memory
is taken 2 MiB a step too: for 43 million rules that alone would have been an edit of about a second.

The same rebuild, started by erasures amounting to half the table, is all that ageing needed. It resets the sieve, the bounds, the
tuples and stuck overflow counts, none of which could be lowered safely in place. After 100 million edits a lookup reads 2.00 cache
lines against 2.00 in a new table (crowded keys), and 5.60 against 5.42 (one policy after another). [classifier-age.md](classifier-age.md) has what came later.

`ChurnLeavesNoOverflowCountsBehind` failed once in 2,000 runs because two tuples can give a rule one fingerprint, and then the way
that counted it cannot be told. Storing the tuple would have cost a miss for each insertion. Instead a rule is *defined* to be in the oldest
tuple that gives it that fingerprint, and insertion obeys the definition. Later tuples cannot change the answer.

The index by number holds slot positions, not pointers, so a replacement in place leaves it alone. It costs 11 bytes a rule. A plain
probe sequence would be quadratic for a user who gives a million rules one priority, so a full bucket has two successors and the
key's hash picks one.

## Paused writers: a lock was not good enough

The first version put every change but a single replacement under a robust mutex. Death released it, but a paused holder stopped all
insertions, and an existing fault test says that it must not. The test was right.

| Option | Why or why not |
|---|---|
| Helping, as in multi-word compare-and-swap | Every replacement would pass one shared word and allocate a descriptor, and several helpers would fill one new index |
| Revoking by signal or restartable sequence | A library cannot own signal handlers, and the heap's own swaps are not restartable |
| **Take the turn, and make the old holder's one outstanding write fail** | Two more fences an edit. All plain state moves to a desk that is simply left behind |

A pause is only a guess, so a wrong guess must be safe. That gives the test: with the limit lowered to 1 µs, three writers take
turns from rivals that are still running, while a fourth process stops and kills them. It found three faults that reading had not:

- **Debris.** Each recovery may leave a plugged slot and a stale entry, and cancels the rebuild that would clear them. The index by number
  filled up within 5 s. Debris now counts as load, and a writer that has just lost turns is slower to take one.
- **Check, then read.** A writer checked its turn, *then* read a mark of death, which by then was its successor's, and unlinked a live rule.
  Every such place now reads first and checks afterwards.
- **A counter that came round.** A revived version had 13 bits to tell it from its earlier self. That had been judged too unlikely to matter,
  and took 56 million changes and 3 minutes. A revived version now takes the current epoch, which never repeats.

A second reading then found three more that 14 minutes of that test had not. The worst was self-inflicted: a replacement had read the phase on both sides of
the desk's flags, and the second read was removed as redundant. A whole turn could then pass between the two loads, and the swap land in a retired index.
Random pauses do not find a window of one instruction; the tests in `tests/classifier/writer_lock` stop a writer there.

Three swaps cannot be made to fail, and hold a turn that is never taken: the switch to a new table, a replica's replacement in place with
exact totals (a replica has no rivals), and changes under another tracker, whose readers would not be safe from recovery's frees.

## Loads and upgrades

A second table is a heap structure whose root stays a draft of the builder's own thread, so a killed builder leaks nothing. That thread
also takes the turn and makes the swap. Had the caller held the turn, a kill could release it microseconds before the other thread's swap.

Earlier tables are moved one rule at a time. Building a copy was simpler, but would refuse a heap that is more than half full.

## What it cost lookups

On the generated table of 42.9 million rules, on 32 cores, the two releases ran alternately three times. These are medians, in million lookups a second, with the
share of the floor measured in the same run. Memory speed drifts by more than the differences, so the shares are the better guide.

| Traffic | 0.3.0 | Now |
|---|---|---|
| Zipf 0.99, burst 32 | 447 (0.54) | 442 (0.55) |
| Zipf 0.99, burst 256 | 539 (0.56) | 510 (0.56) |
| Uniform, burst 32 | 332 (0.68) | 335 (0.70) |
| Uniform, burst 256 | 380 (0.74) | 342 (0.73) |

A lookup takes 106 instructions at burst 32, against 96. Building that table takes 4.8 to 5.7 s, against 2.7 to 6.2.

## A queue that fed itself

At first a replacement in place took the turn whenever it could not use a lane: the lane was busy, or a turn had closed the table. That
looked like the safe fallback, and every test with a few writers passed. `faults.toml`, where about a thousand readers also replace rules,
fell from 10M reads a second to 25,000, with a median of 45 s from retire to free and thousands of stall reports. Our first guess was
the readers' pacing; the run passed without `reader_replace_fraction`, and a profile then showed 37% of all time in `Turn`'s `trylock`.

One busy lane is enough to start it. The writer takes a turn, the turn closes the table, each replacement that arrives meanwhile queues for
a turn of its own, and the table never opens again. The waiters are in read sections, so they hold up grace periods too.

Such a replacement now moves to the next lane, or waits for the turn to end, and prepares again. The same run then reads at its full pace with a
median of 0.11 to 0.15 ms (two runs of 3 s, on a busy machine).

## How long to wait for a paused writer

That wait first had a limit of its own, in front of the turn's. So a paused writer cost a replacement 50 ms and a dead one 25 ms, where 0.3.0 made nobody wait.

| Option | Why or why not |
|---|---|
| Lower both limits | Every waiter would then join the queue at each preemption, which is the convoy again |
| Ask the kernel whether the holder is stopped | Says nothing of a holder that has lost its core, and a thread's id means nothing in another namespace. Not built |
| **One loop that waits for the turn or for open lanes, whichever comes first** | A replacement touches the mutex only if the table needs a turn, or its holder has not moved for 20 µs. That finds a dead holder at once. Nobody is committed to the queue, so it cannot feed itself |

The limit is now 0.2 ms. A wrong guess costs the loser one change, the table two units of debris, and lookups one restart. It also cancels a rebuild, which on a
large table is seconds of work, in steps that take milliseconds without a sign of life. So a large rebuild says so at its desk, and gets 26 ms.
A replacement that has failed 72 times queues after all, or a writer that takes turn after turn would starve it. `faults.toml` still holds its pace.
The three firm turns remain exceptions to the rule that nobody waits.

`models/writer_lock.pml` has two writers that take the turn from each other at any step, and a replacement in place. It found no fault, in 3.5 million states, and finds five
planted ones. With death at every step it also passed, in 10 million states and 1.7 GB, so the kept form kills at four. It has no rebuild, where two of the faults above lay.

## A race that ThreadSanitizer reported in the agent

In `Rivals.EachLookupSeesOneWholeTableAndNoEditIsLost`, the stager read a block from the unlink ring inside a guard, and the applier later reused it. It was
reported in 5 runs of 6. Reading found no way to free that block early, but that was no proof, and for a while the test was left out.

The report is false. `ForeignReports` has one reader, one writer and a whole grace period between the read and the reuse, in fixed steps. The sanitizer reports it
when a second process samples the reader: the sampler's acquire is in a process that it does not watch.

| Way to tell the sanitizer | Why or why not |
|---|---|
| Release one address at each section's end, and acquire it with each completion | The end of a guard is inlined in two public headers. It would also hide a release that was missing from the library |
| An address for each grace period | More exact, but 4,096 may be open, and each thread must acquire all that it has missed |
| **Whoever learns of a new completion loads each processor's state and word** | These are the loads that the other process made, paired with the library's own releases. Readers do not change, and a domain with one process gets no help |

Acquiring where the top is read would not be enough. Another process may also run the free, and then the allocator never reads the top, so a claim of a block does the same.
Only ended sections are ordered, and only by a new grace period: a block that is reused under an open section, or without a grace period, is still reported, and the test plants both.
The agent's test then passed 16 times of 16, and `MainJob` gave no report in 15.

## What the shorter wait brought out

Turns were now taken in ordinary threaded tests, and ThreadSanitizer reported the copy of a journal. A successor that has itself lost the turn can read a desk that is in use again. It drops
what it read, but the loads were plain. They are atomic now, and those tests take turns all the time.

The test of rivals also leaked one block, in 1 run of 40. A run of 90 s leaked none and runs of 0.1 s leaked in 1 or 2 of 100, so the fault was at the start or the end. Each leaked block had died in the table's last
epoch. The turn was innocent. The test's survivor used a second mapping of the domain, so the heap did not recognise the slot of a killed writer's erasure, and overwrote its tombstone without leaving the proof
that an adopter needs. The witness now reads the slot through its own mapping. None of 1,000 short runs then leaked.
