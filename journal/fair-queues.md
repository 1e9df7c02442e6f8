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

A short queue makes batches small, which costs a flood up to half of its rate, and a burst takes about twice as long. The first rule was a queue of 2 ms while anybody else had written in the last second, and 30 ms otherwise.

## Two floods halved each other's rate

That rule was a mistake. Two floods each counted as the other's neighbour, though neither gains by a short queue. The other suspects were the history and the pages of `--if-unchanged-since`.
Switches took turns on one running cluster, on 32 quiet cores, with the patch in `experiments/flow_variants`. Cells are millions of changes a second from two clients, in two turns of 2 s.

| | One coordinator | Three coordinators and four hosts |
|---|---|---|
| A queue of 2 ms | 1.67, 1.63 | 0.69, 0.72 |
| **The queue holds what the lightest other writer writes in 30 ms: chosen** | 3.37, 3.13 | 1.45, 1.46 |
| That, with no writes to the history | 3.05, 3.33 | |
| Release 0.7.0, in three runs on another such machine | 3.70, 3.52, 3.53 | 1.60, 1.50, 1.62 |

So the short queue was the cause, and the history costs a flood nothing. The last tenth is about what the pages take of the applier's time in a profile. That was not tested by taking them out.

Fair queues at the root, with no window, were not built. The root already serves hosts in turn. The queues that hurt lie after it, in the one order of the log, and only the origin can keep those short.

## A flood beside a light writer

Here the trade-off is real, and the light writer wins. The light writer waits for each receipt. Cells are the flood's millions a second and the light writer's p99 in ms, in two turns.

| | One coordinator | Three coordinators |
|---|---|---|
| A queue of 2 ms | 1.24 / 5.2, 1.39 / 5.4 | 0.76 / 18, 0.74 / 17 |
| At most two thirds of the window on its way to the log | 1.72 / 5.5, 1.83 / 5.1 | |
| **At most half, or two commits: chosen** | 1.96 / 5.2, 1.99 / 4.9 | 0.75 / 17, 0.66 / 16 |
| That, with a queue of 4 ms | | 1.05 / 23, 0.89 / 21 |
| Release 0.7.0, as the median of three | 3.00 / 8.1 | 1.22 / 27 |

With a quick store, the whole window went round in one piece, so the replica was idle during each commit. Half a window is committed while the other half is applied.

A queue that lengthens once a backlog is about to be refused would give back the rest of the rate. It was not built, since it would let one overloaded tenant triple every other tenant's p99.
So beside a light writer, a cluster refuses a flood that it could carry alone.

A tester's crowd of 24 floods on one host found two more faults. Each client's least rate of 2 MiB a second added up to more than a replica applies, so a host's backlogs now share it.
And a light client waited behind the floods for the host's credit, and was refused with them: 9 and 23 of 1,000 changes in two trials. It now passes the credit, and none was refused. On four crowded cores its p99 stayed at 0.3 s.

## One rule for refusing

The wait before a refusal had eleven constants and three moving averages, for surges, slow replicas, stalls and large records. It now follows from the host's recent answers alone. The simulator's overload tests were not changed.

| Try | Result |
|---|---|
| The slowest answer counts as a stall, and the second slowest as usual | Verdicts of up to 1.4 s with starved coordinators, where one growing queue looked like one stall |
| A stall is only a gap with no answer. The wait is 0.5 s less the slowest answer | Passed, but left a host at a distance of 0.3 s only 0.2 s |
| The wait stays 0.5 s while one and a half slow answers fit in the second | One verdict of 1.18 s at the onset of a flood |
| **The wait shrinks by the spread between slow and quick answers: chosen** | The slowest verdict of the flooded trees was 0.81 s |

A client that keeps several large changes in flight is now refused sooner than in 0.7.0, since its backlog waits in the agent and its answers are uneven. `wait_for_room` avoids that.

## A load held the grace period

Beside a load of a million rules, the other tables' p99 was 31 ms, where the calm one was 7. Four guesses were wrong. Cells are that p99 on 32 quiet cores, over four loads.

| Guess | ms |
|---|---|
| None | 32, 38 |
| The disk: every folder in memory | 25, where the calm p99 was 5.4 |
| Too few cores are left alone: 8 in place of 3; then 16 | 32; 54 |
| The loading client needs to leave cores alone too | 36 |
| etcd needs a short slice | 35, 28 |

Fewer cores for the load made it worse, and a trace showed no serving thread that waited for a core or a lock. The verdicts were prompt, and only the grace period was late.
A load whose lines leave out actions or versions reads them from the live table, in read sections, on several threads for each core. A thread that was preempted in a section waited for a whole round.

These threads now yield between two sections, just before their slice ends. The trials had three busy cores and one host, with six loads each. The last column has a busy loop on each core.

| Slice; the time between yields, µs | p99 until the verdict, ms | Until in force | Seconds for a load |
|---|---|---|---|
| 5,000; one yield at the start | 6.6 to 13 | 14 to 30 | 1.42 |
| 3,000; 2,000 | 5.0 to 12 | 8.0 to 14 | 1.80 |
| 1,000; 700 | 5.7 to 8.9 | 6.9 to 10 | 1.90 |
| **500; 300: chosen** | 5.0 to 13 | 5.6 to 13 | 1.56 |

The slice must be short too, since a yield gives up the rest of it. The compiler's sections were left as they are, because it may run on a reader's own thread.

## The result

644bde3e and 0.7.0 took turns three times, on three coordinators and four hosts. 644bde3e also has overlapping commits. **The hypervisor kept the cores waiting for 13 to 25 s in 0.7.0's runs, and for 71 to 124 s in the others,** which also held a 12 GB job.
Only the end of the third run was calm. Cells are the p99 in ms of a table that is written through the disturbed host.

| Disturbance | 644bde3e | Release 0.7.0 |
|---|---|---|
| None | 11, 15, 4.9 | 9.8, 10, 11 |
| 50,000 replacements | 17, 42, 7.1 | 36, 31, 36 |
| 50,000 insertions, and then erasures | 58, 47, 14 | 86, 63, 131 |
| A load of a million rules | 72, 34, 13 | 52, 38, 63 |
| One change of 50,000 edits | 129, 98, 49 | 71, 73, 69 |

## What is left

- One large change is one record, which each replica applies whole, at about 1 µs an edit. Twice the calm p99 would leave 0.1 µs, and a lone replacement takes 0.3. So no tuning can meet it, and it needs a position for each table.
- The root still holds every table's records for one round trip before a load's switch. That showed as one wait of 11 to 17 ms.
- A window sees only its own host's replica. A slower replica on another host may still fall 200 ms behind, and every change then waits that long until it is in force.
- The first change of a new writer, such as an emergency one, can wait about 40 ms behind floods that had no light neighbour.
