# Keeping one writer's backlog out of the others' way

## The problem

While one table got a burst of 50,000 changes, the p99 of the other tables' changes rose to between four and ten times its calm value. It rose alike for a writer on the same host and for one on another,
so the time went in a queue that all hosts share. The host and the root both served writers in turn, but they let the whole burst through: a host had a megabyte of credit, and the root ran 200 ms ahead of the replicas.
The log has one order, so every later change then waited for each replica to apply the burst.

## Options

| Option | Verdict |
|---|---|
| Let the root run only a few milliseconds ahead of the slowest replica | Not built. Every host that pauses would then hold up all writers until it counts as stuck |
| Pace a client by the time until its changes are in force | Not built, for the same reason, and a stalled reader would hold writers too |
| Apply different tables out of order | Not built. A position is in force only once all before it are, so it needs a position for each table |
| **A window for each client, sized by its own host's answers** | Chosen. It needs nothing on the wire, and no other host's fault enters into it |

The window is the client's rate of answers times a horizon of two commits and a short queue. Delay-based congestion control has a known weakness: a sender cannot tell a path that has slowed from a queue of its own.
Here a client with no backlog takes every delay for the path's, at once. A client with a backlog lets its horizon grow only gradually.

Two guesses were wrong, and the simulator showed both.

- A surge's wait in the agent went from 0.3 to 0.5 s, since the queues behind it no longer absorb a burst. With five sites a verdict then took 1.34 s. The longer wait now needs answers that take under 75 ms.
- A backlog's horizon first grew by a fixed 60 ms a second. A flood across five sites then lost 5% of its rate. It now grows in proportion to itself.

Rereading the code found a third fault. A backlog whose root had gone waited for a window that could not open, and so never met the host's refusal. The window now holds only while the host has a root.

## The length of the queue

`gracetree-bench-neighbours` ran on three coordinators and four hosts, on 32 virtual cores. Each row is one run. Cells are the p99 in ms until in force, for a table that is written through the disturbed host.
The floods ran afterwards, with one writer. The machine's speed varied twofold between runs, so compare each row with its own calm figure.

| Queue | Calm | 50,000 replacements | The same in hundreds | 50,000 insertions and erasures | Flood, thousands a second | The same with one coordinator |
|---|---|---|---|---|---|---|
| 0.7.0 | 6.6 | 26 | 45 | 59 | 798 | 1,947 |
| | 12.1 | 48 | 50 | 62 | 1,138 | 1,771 |
| 1 ms | 6.2 | 12 | 12 | 13 | 705 | 1,338 |
| 4 ms | 13.2 | 28 | 34 | 73 | 692 | 1,319 |
| | 13.4 | 22 | 30 | 27 | 565 | 1,080 |
| | 9.0 | 14 | 16 | 21 | 1,036 | 2,693 |
| 12 ms | 15.3 | 29 | 38 | 54 | 777 | 2,369 |
| | 19.0 | 26 | 40 | 49 | 767 | 1,287 |
| 30 ms | 6.4 | 22 | 27 | 37 | 1,189 | 2,744 |

A short queue makes batches small, which costs a flood up to half of its rate, and a burst takes about twice as long. So the queue is 2 ms while anybody else has written in the last second, and 30 ms for a writer that is alone.
The first change of a new writer, such as an emergency one, can therefore wait about 40 ms behind a lone flood.
Those two lengths were chosen from the table. The code that switches between them has not been timed on quiet cores.

## What the window does not help

| Disturbance | The other tables' p99 in those runs, ms | Why |
|---|---|---|
| One change of 50,000 edits | 70 and 86 in 0.7.0, and 82 to 142 with a window | It is one record, which each replica applies whole. Its profile is flat, with no function of ours above 3%. It needs a position for each table |
| A load of a million rules | 32 and 37 in 0.7.0, and 23 to 48 with a window | Not found. All seven members shared one disk, and the root also holds records before the switch |

A window sees only its own host's replica. A slower replica on another host may still fall 200 ms behind, and every change then waits that long until it is in force.
A flood that the store limits, and not a replica, slowly lengthens its own horizon until the root's credit bounds it, as in 0.7.0.

The older rules for refusing were not deleted. The tests of overload pin them, and they still decide what happens when the store or another host is the bottleneck.
