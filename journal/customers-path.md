# Making the benchmark take the customer's path

## The problem

Two headline figures of 0.3.0 described a system that no customer would run.

- On one host, 4,096 threads took turns on 28 cores, so about 28 were ever in sections. A probe that kept all 4,096 in
  sections took 450 µs against the 7 µs of the headline.
- Across hosts, a replacement was a generated rule's index, checkpoints left the generated rules out, and writers were placed
  next to the root.

## Many processors on one thread

| Option | Why not, or what it showed |
|---|---|
| One pass: each processor ends its section, passes a safe point and begins the next | Closest to real cores. But a tracker that registers threads, as liburcu does, then never sees its thread quiescent |
| **Two passes: all look up and hold their answers, then all check them again and pass safe points** | Chosen. Every tracker runs it unchanged, and each answer is held across the other 170 lookups, so an early free has time to show |
| A stall puts the whole thread to sleep | 171 causes for one fault, and a report on any of them would pass. Holding only the victim's section makes the tracker name exactly that one |

liburcu gets one registration a thread, so it watches 24 readers where the others watch 4,096. That flatters it, and the manual says so.

A processor whose stream to the checker is full could go idle, as a lone reader does. That would turn a slow checker into
a storm of entries and exits, and the tree would not be wide in the very runs that check it. It passes empty sections instead.
These options were argued, not built.

## Telling records apart with no field of our own

The fleet runner must show that each accepted replacement is in the log once, and no refused one. It used to put an 8-byte
serial before each record, which needed a wrapper around the client and a format of its own.

| Option | Result |
|---|---|
| Sum a hash of position and bytes at writers and replicas | No bytes added, but one `unknown` verdict spoils the sum, and faults make those |
| A serial from the clock, as before | 48 bits do not fit any field of a rule |
| **The rule's `version` is the serial** | Chosen. The index in the open-loop schedule is unique across a writer's restarts, since a restarted writer skips forward. Sources interleave, so versions stay small numbers |

It costs the bytes of a version in each record, which a user who leaves versions to the table would not send.

## What the real path showed at once

107 one-core hosts, 50,000 replacements a second, p50 / p99 in ms. The two sets of machines differ, so compare within a set.

| Set | Step | fw1_10k | Generated, half of the matches changing | Floor |
|---|---|---|---|---|
| 1 | 0.3.0 | 93 / 218 | | 23 / 53 |
| 1 | Compact records, pacing unchanged | 67 / 145 | 83 / 212 (1 GB) | |
| 2 | 0.3.0 | 141 / 229 | | 34 / 177, 28 / 74 |
| 2 | Credits, direct writers, overlapping waves | 58 / 103 | 61 / 231 (128 MB) | |
| 2 | And completeness announced at once | | 49 / 258 | |
| 2 | The same, fanout 5 throughout | | 40 / 294 | |
| 2 | Fanout 5, one wave at a time | | 81 / 365 | |
| 2 | Fanout 5, submissions through the tree | | 87 / 369 | |
| 2 | Fanout 5, a batch every 8 ms | | 55 / 461 | |

The wrong guess was that the protocol alone stood between us and the floor. Once p50 had halved, p99 had not moved, and only with
changing matches. A profile on a leaf showed lookups at 200 ns where they had taken 85, and the applier stalled for up to 180 ms in
a renewal of the index. The old benchmark never changed a match, so neither could have shown there.
[classifier-changes.md](classifier-changes.md) has the repair.

## The last host's free

Hosts' clocks differ by tens of milliseconds. Each member already keeps a lower bound on the director's clock, whose error is about
the shortest one-way delay. Writers and hosts report the times of every 2,039th position on that clock. The errors of the two ends
mostly cancel; the figure came out 3 to 5 ms above the writer's own at p50, before completeness was announced.

## A slow checker

A writer that waits for the external checker falls behind its schedule, and the run failed for accepting under 95%. For a time, what fell due
during such a wait was dropped and counted as accepted. A run could then pass having made almost none of its replacements, so that was undone.
