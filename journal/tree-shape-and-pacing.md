# Fanout, pacing and relays

## Problem

A one-core machine completes only about 8,000 message pairs a second, and waves queue before that. A wide tree and
frequent batches shorten the path of a record and lengthen the queues. The right point depends on the machines, so each
choice is a setting, and the question is the defaults.

## In the simulator

`gracetree-sim measure --fleet --seconds 2 --seeds 3`: 60 µs of CPU for a frame and 20 µs for a kilobyte, 0.5 to 2 ms a
hop, 6 ms a commit, 0.75 MB/s of updates from 8 writers. Cells are the worst p99 retire-to-free of three seeds, in ms.

| Fanout | 110 hosts | 997 hosts | Busiest machine's frames a batch |
|---|---|---|---|
| 4 | 63 | 68 | 18 |
| 6 | 61 | 66 | 22 |
| 10 | 59 | 69 | 32 |
| 16 | 65 | 82 | 45 |
| 32 | 118 | 140 | 83 |
| 10, writers under the root | 55 | 59 | 32 |

From 4 to 10 the extra levels and the shorter queues cancel. Seating writers under the root removes two trips through
the tree, for the submission and for the "freed" record, and nearly flattens the growth with size.

| Pacing, writers under the root | 110 hosts | 997 hosts | Batches a second at 997 |
|---|---|---|---|
| Timed, 20 ms | 74 | 74 | 50 |
| Timed, 10 ms | 55 | 64 | 99 |
| Self-clocked, 1 wave | 89 | 90 | 40 |
| Self-clocked, 2 waves | 55 | 88 | 58 |
| Self-clocked, 4 waves (the default) | 55 | 59 | 120 |

The guess was that one wave at a time would be best, as it never queues. It is worst: a record waits for the wave ahead
of it, and so does its "freed" record. A well-chosen period matches self-clocking, but has to be chosen for each
cluster. So the default is self-clocked with four waves, between a floor of 4 ms and a ceiling of 25 ms. The ceiling keeps
updates flowing when a stalled reader stops the waves from returning.

The first model had writers wake every 10 ms, which hid the cost of submissions. With writers that wake each millisecond
they were most of the root's messages:

| Least time between a host's submissions | 1 ms | 2 ms | 4 ms | 8 ms |
|---|---|---|---|---|
| Root's frames a batch (110 hosts, fanout 8, one seed) | 75 | 51 | 36 | 29 |
| p99, ms | 56 | 56 | 57 | 60 |

The default moved from 2 ms to 4 ms.

## Relaying through busy hosts, or hosts kept for relaying

A host with no readers and `near_root` set is a dedicated relay; nothing else is needed. What it saves is the agent's wait
for a core that readers are spinning on. The model takes that wait as given (`--wake-delay-us`, `--relays`), so these
figures show how much a given wait matters, not how long it is. Worst p99 of three seeds at 997 hosts, in ms:

| Longest wait for the core | No relays | The top 10 | All 110 |
|---|---|---|---|
| 1 ms | 61 | 60 | 64 |
| 4 ms | 90 | 69 | 65 |

With 110, the writers no longer all sit in the top ten seats, which costs a few milliseconds. Readers yield their core,
so the wait should be near the first row, where relays buy nothing and cost a ninth of the machines. The default is to
relay through busy hosts. Where the wait is long, the top ten give most of the gain.

## On real machines

110 one-core machines, 8 s of day load; each figure is one run. docs/fleet.md has the method.

| Setting | Simulator's p99, ms | Measured day p99 | Measured day p50 |
|---|---|---|---|
| Self-clocked; fanout 10 in the simulator, 8 measured | 59 | 212, 178 | 106, 101 |
| Writers under the root, 10 ms batches; the same fanouts | 55 | 166 | 66 |
| Fanout 4 | 63 | 172 | 90 |
| Fanout 32 | 118 | 948 | 369 |

The last two rows were measured with the writers under the root and 10 ms batches, and simulated without either.

The simulator was about three times too low, and eight times at fanout 32. It had the order right, so read its tables
above as a ranking and not as latencies. One known gap is the commit: the model takes 6 ms for it, and the trip to the
root and the commit together took 44 ms at the median. The defaults stayed, since one run a setting cannot separate 166
from 178.

Seating and pacing were changed together, so their shares are unknown. The number of waves, the time between
submissions and hosts kept for relaying have been compared only in the simulator.
