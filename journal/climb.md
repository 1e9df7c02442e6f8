# The last to report climbs

**Problem.** With 4,096 processors in sections at once, seats and scanners took about 450 µs a grace period, against 30 for
DPDK's flat scan, and burned five cores. Every scan read every occupied seat, and a writer that found a grace period 50 µs
old read them all again. A bare tree in which the last processor to report climbs takes 5.5 µs (`bench/peers/floor.hpp`).
It has one writer and no guards, crashes or stalls, and its entrants all write the root.

## Roofline

A grace period cannot end before the slowest processor's section does. Around that one section, in series:

| Step | Line transfers |
|---|---|
| The writer takes the copies from their readers, all at once | 1 |
| A processor reads its copy | 1 |
| It writes its leaf, which a neighbour on another core wrote last | 1; up to 8 if all 8 arrive together |
| Each level above: read the line, then own it | 2; 1 if it is prefetched for writing |
| The writer reads the top | 1 |

4,096 processors are four levels, so 7 to 10 transfers if nobody collides, and 8 more for each level at which all eight
children do. A thread that carries neighbouring processors has its lower levels to itself, but reports for each in turn.

## What the floor leaves open

**A count that comes round.** A climber that is about to mark a word idle can be paused, and its swap must fail if anyone
has entered since.

| Option | Result |
|---|---|
| A wider count | 22 bits come round in 4 s at a million entries a second, if no grace period starts |
| Words of 128 bits | Two lines a node, and no plain exchange |
| The climber writes its own id as a proposal | Waiters have no id, and a signal handler has its thread's |
| **The count restarts when the watermark rises, and stops at its top. A stopped word cannot go idle** | Chosen. Watermark and count together only rise. A leaver that meets a stopped count starts a grace period |

**Entrants.** Stopping at the first `linked` ancestor still writes that ancestor each time, and 64 processors share such a
line. So a word goes idle in two swaps: the first clears `linked`, the children are read again, and the second clears
`active`. An entrant that finds `linked` set then writes nothing but its own word.

**Which number caps a summary.** The floor reads the newest number before the children, so every leaver reads one line. Any
watermark that a climber has seen proves as much, so a climber that finds the children ahead of what it knows reads
them again from its own cache.

**Guards.** Sampling every guard at every grace period is DPDK's flat scan again. A guard reports for itself when it sees a
new number, so only one that has stopped needs a visit, and that visit evicts it: one visit for each burst of guards, not
for each grace period. Raising its word in place was rejected for that reason.

**Signal handlers.** The note of who ends a section is in the same word as the section's state, so the inlined exit clears
both with one store. With the note apart, a lost exit left a stale one under a later guard.

## What the models found

- By reading, while writing them: clearing `linked` must raise the count, or a paused climber's word comes round.
- Spin: a handler that had inherited a lost exit's section could be interrupted while ending it, by one that took the
  section for its own and left the tree. The first then marked the processor as in the tree, and the next guard read
  unprotected. Whoever ends a section now first disowns it by compare-and-swap.
- Two planted bugs of `idle` went unseen at first, because a busy neighbour kept the parent active. The neighbour is gone.
