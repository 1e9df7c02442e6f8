# Seats: the tree holds places to sit, not processors

## The problem

The design direction gave each processor a fixed leaf, and had samplers park the idle ones. Working through the three
workloads before writing it showed three costs.

- In the day, 4,096 processors share 28 cores and yield. At any moment 28 are in a section, and each turn ends in a park
  and begins with an enlisting: several contended lines for the reader, and several dependent misses for the scanner.
- With 24 busy among 16,384, the 24 are in 24 different leaves under 24 different parents. Either a scan reads every
  leaf's word, or it parks subtrees and walks 24 separate paths.
- "Leaves follow the cache topology" means nothing for threads that the scheduler moves.

The kernel has none of these, because its counters belong to CPUs and not to tasks. So ours belong to cores: a thread takes
a *seat* of its current core when it enters a section, and gives it up when it goes idle. Each core has four. Each
processor also has a reserved seat, so entering never waits or fails. Parking applies to seats and to whole subtrees.

## Options and numbers

`experiment-tree-designs`: `synchronize()` p50 / p99 in µs, 24 readers on their own cores with 0.4 µs sections, one run of
0.5 s each, 32 EPYC vCPUs. p99 is mostly the hypervisor; compare p50.

| Registered, and load | Seats | Fixed leaves, parking | Fixed leaves, resampling | Linux-style bitmasks |
|---|---|---|---|---|
| 256 | 2.1 / 18 | **1.6** / 17 | 2.4 / 7.6 | 3.5 / 16 |
| 4,096 | **1.8** / 18 | 2.6 / 47 | 11.3 / 40 | 13.4 / 36 |
| 16,384 | **2.0** / 16 | 8.4 / 27 | 37 / 78 | 41 / 88 |
| 4,096, four waiters | **1.9** / 22 | 4.2 / 23 | 15 / 63 | 27 / 65 |
| 4,096, each core changes reader every 200 sections | **2.0** / 116 | 7.9 / 28 | 13 / 30 | 17 / 57 |

- **Parking against resampling:** four times faster at 4,096 and 16,384. Seats make the cost flat.
- **Watermarks against bitmasks:** compare the last two columns, which both resample. With one waiter bitmasks cost 10 to
  45% more. With four they cost 80% more, because a waiter that just misses a grace period waits for two. They also cannot
  be finished by another thread if the last reporter dies while it climbs, which would have ruled them out anyway.
- Fixed leaves win at 256, where there is nothing to skip and our scan also checks for late readers.

Fanout, seats at 4,096: 2: 2.7 µs; 4: 2.4; 8: 2.5; 16: 2.2; 32: 1.8. The same setting gave 1.8 to 2.2 in other runs, so only 2 is
clearly worse. On 32 cores a wider tree only looks better; what it costs is readers on one line, 17 transfers a grace period
at 16. We kept 16.

## Other departures from the direction

- **Readers do not climb.** Reading 15 siblings is 15 misses in every 20 µs, which alone would have used the 3% that reads may
  lose. A reader stores to its own seat and nothing else. Whoever wants the result combines. Not measured.
- **The interrupt depth is not in the sampled word.** A handler that finds no seat held takes one of its own, so no
  half-done transition is shared. That is simple while exits match. With a lost exit it was not: the Spin model of
  `sections.cpp` found six interleavings that we had argued away, of which at least two freed early. The torture test, which
  loses exits at random marked steps, had found none. A single word, as directed, would have had fewer such cases.
- **Expedited requests merge at the root's number, not on the way up.** A request only reads that line, and a token bucket
  admits one start in 25 µs, so there was nothing left for a funnel to merge.
- **Subtree housekeepers start only past 256 seats.** A sleep costs 24 µs, ten times a whole scan of 24 seats.
- **A roll call reads every place** four times a second, 64 contiguous bytes each. A sentinel for each process would have
  missed threads that exit alone.

## A wrong guess

We took the robust mutex for complete proof. The audit had a second thread call `exec` inside a section: the kernel gives
it the first thread's id before it walks the robust list, so the mutex was never marked and every grace period stopped for
good. A lock on a close-on-exec descriptor would catch it, but would also declare dead a program that closes all its
descriptors. We ask instead whether the thread's id still exists, in the same pid namespace. That can err only toward alive.

## The kernel's mark can be wrong

We also took the mark for infallible. A thread that is killed inside glibc's lock or unlock has the kernel mark that mutex if the
holder's id is its own, and ids repeat across pid namespaces. A review stepped one container's first process to just after its unlock,
let another's take the place and enter a section, and killed the first. The live reader was adopted, and `synchronize` returned.

| Option | Verdict |
|---|---|
| Document it | It is an early free |
| Check each mark against a second proof | Across namespaces there is none |
| A file lock around each lock and unlock, which the kernel drops after it marks | Conflicts with the lock that each mapping holds |
| Link the mutex into the robust list by hand, with no pending operation | A kill between the two steps loses the place for good, in every deployment |
| Skip a place last held under the same id | Covers leaving but not joining |
| Two mutexes for each place, and death only if both are marked | Sound, and loses no place, but needs a new segment format |
| **A word that admits one thread at a time to the mutex** | Fits in a place's spare bytes, so the format stands |

The turnstile cannot be robust itself. A mark frees it, and so does the absence of its thread, seen from the same namespace. One
killed in the few instructions between it and the mutex, in a container that nobody joins from again, keeps that place for good. That
costs one place and no answer.
