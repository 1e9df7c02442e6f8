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

## Measurements

`gracetree-wide`, on 32 virtual EPYC cores (family 25) that ran nothing else, Linux 6.18. 24 threads carry the processors, and
one writer replaces 50,000 times a second. Cells are p50 retire-to-free in µs, the median of three or five runs.

| Change | 24 | 4,096 | 16,384 | A replacement's cost, ns, at 24 and at 16,384 |
|---|---|---|---|---|
| Seats and scanners (792eef5), one run | 3.0 | 1,029, at 15% of the rate | | 400; 133,000 at 4,096 |
| The first climb: swaps for the copies, and up to four nodes at the top | 2.8-3.0 | 7.2-7.4 | 15.4-16.3 | 370-510; 1,440-1,640 |
| Swaps that guess the old number, with no load first | 2.9 | 7.4 | 16.2 | 430; 1,170 |
| The same, prefetching four lines at a time | 3.0 | 7.6 | 15.9 | 490; 1,440 |
| Plain stores for the copies, by itself | 3.0 | 7.2 | 15.4 | 520; 950 |
| Plain stores, and up to eight nodes at the top | 2.9 | 7.0 | 15.3 | 450; 850 |
| Plain stores, and one node at the top | 3.0 | 6.7 | 15.0 | 440; 860 |
| Also: a node of equal words needs no minimum, and one neighbour is tried first at every level | 3.0 | 6.9 | 13.3 | 470; 1,060 |
| The floor | 3.3 | 5.5-5.9 | 12.0 | |
| DPDK | 2.7 | 30-33 | 113-129 | |

The last of our rows ran with 0.4% of the time stolen, and the three before it with under 0.05%.

- **Wrong guess: a wide top.** Reading four lines at once should beat one more level. It does not, because the waiter's polls
  take each of those lines from its climbers. One node is also less code.
- **Wrong guess: the copies delay the readers.** Sixteen swaps in series take over a microsecond while readers keep taking the
  lines back, but plain stores left p50 where it was. They are kept for the writer's sake. They can set a copy back, so a
  starter looks at the newest number again, and a processor ignores a number that it has passed.
- Prefetching the word above for writing made no difference that showed (7.4 against 7.2-7.9, on a disturbed machine).
- At 16,384 a thread makes 683 reports in a row, so instructions count: the two shortcuts took 1.7 µs off.
- **When a guard stays.** The first rule was two entries within 10 µs. A thread that carries 171 processors needs 24 µs to
  enter and leave for them all, so none ever stayed, and p50 was 33 µs. Measuring from the end of one guard to the start of the
  next gave 13.
- Behind one stalled reader the housekeeper kept its 1 ms tick, for 4% of a core. It now slows after 50 ms: 1%.
- **Rare writes** woke the housekeeper inside each call, 17 µs at 200 a second. It now keeps its slow tick for a second after a
  writer has polled. Starting the grace period before the free is queued then took p50 from 10.2 and 6.7 µs to 7.0 and 4.5, in
  two pairs of runs, and changed nothing at 50,000 a second.

The variants are in `experiments/climb_variants`.

### The tail

Two sets of 15 runs of 0.2 s at 4,096, in turn, with under 0.1% of the time stolen. Cells are the medians' p50 / p90 / p99.

| | First set | Second set |
|---|---|---|
| gracetree | 6.3 / 8.8 / 126 | 6.4 / 8.3 / 65 |
| gracetree with no housekeeper | 6.4 / 8.3 / 107 | 6.5 / 8.4 / 65 |
| The floor | 5.5 / 6.8 / 84 | 5.8 / 6.9 / 69 |
| DPDK | 31.8 / 36.5 / 133 | 28.9 / 34.1 / 86 |

Single runs' p99 ranged from 26 µs to 10 ms for all of them. The guess that a housekeeper's wakeups disturb the readers' virtual
cores is not borne out. What is left is the longest pause of any of 24 readers, which no tracker may skip, so p99 can lead DPDK's
only by its scan, about 25 µs. With 0.4% stolen, three runs had 1,749 µs against DPDK's 960 and the floor's 749.

With real lookups the tail was ours: p99 was about 700 µs in most runs of the wide workload, against DPDK's 170. Every 4,096 safe points
a processor takes the slow path, which touches several cold pages, and the 171 of one thread all did so in the same round. They now
do so more rarely, and at different times. In one run afterwards p99 was 215 and 158 µs in two phases, against DPDK's 303 and 598.

### Crowded cores

With 4,096 threads taking turns on 28 cores, the night's reads fell from 97.5% of the unsynchronised rate to 96.1%. The profile had
1.1% of the readers' time in `Tree::climb`, three quarters of it one miss on the first line that cores share. A seat was a private
line, so a prefetch and a plain store hid that miss. A climber has to wait for it, to learn whether it was the last. That is about
200 ns in every grace period, and turns already cost most of the 3% that reads may lose.

| Least gap between starts | Reads against `none`, four runs | p50, µs | p99, µs | Tracker cores |
|---|---|---|---|---|
| 12 µs | 0.961, 0.963, 0.960, 0.960 | 4.7-5.2 | 193, 500, 328, 94 | 0.46-0.48 |
| 40 µs | 0.969, 0.968, 0.969, 0.969 | 31-36 | 418, 340, 126, 2,458 | 0.40-0.46 |
| **80 µs** | 0.972, 0.974, 0.973, 0.970 | 42-52 | 582, 164, 133, 205 | 0.33-0.35 |

The night's workload with a 4 GB table, `--paired`, 4 s each. The 80 µs gap was chosen at first, and **gave up p50,** which became
three times tuned DPDK's where it had been a third. [Gathering](gathering.md) has since replaced it.

## Misses

- **No neighbours on one core:** 43 µs, against 36 for the floor and 31 for DPDK. Each thread takes 171 fenced misses in series,
  at about 200 ns each, which is all of that time. DPDK's plain stores overlap. A real processor takes one.
- **A replacement's cost** at 16,384 is 2.0 to 3.0 times that at 24. It writes 16 copies in place of 4, and no fewer will do if
  no line is to have more than a sixteenth of the processors as readers.
- **Rare writes** at 20 a second take 8.4 µs against DPDK's 2.9, and at 200 a second 4.5 to 7.0. The call itself takes 2 to 6 µs
  where a frequent one takes 0.5, with no system call in it (by `strace`). DPDK's two-line call triples too, so the likely cause is
  caches and address translations that go cold between writes, for the dozen pages that a crash-safe replacement touches. There
  were no hardware counters to confirm it.

## A projection to 4,096 real cores

This is not a measurement. With 24 processors on 24 cores and two levels, a free takes 0.8 µs longer than a section, for about
seven transfers: 120 ns each. Two more levels add 4 transfers if nobody collides, and 32 if all eight children do at every level.
That gives a section plus 1.3 to 5 µs, or plus 5 to 20 if transfers across so large a machine are four times as slow. It assumes that
256 readers can fetch one copy at once, which 32 cores cannot show.
