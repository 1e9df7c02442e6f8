# Readers that write fall into a bunch

In [the sweep's](sweep-before-0-6.md) draw 52019, retire-to-free had a p99 of 4.1 ms, against 0.14 in 0.5.0.

## Cause

The runner's paced readers make whatever replacements are due, and then rest for 4.6 ms. The first to wake after a gap has the most to do, so those behind catch up with it, and in the end they all wake together.
They leave their last frees to the housekeeper. That has doubled its pause all through the gap, so it now sleeps for up to 4 ms.

At first the bunch was only inferred; [a trace](#the-trace) later showed it. The tail stops at the length of a rest, the housekeeper's CPU time falls as the tail grows, and readers that wake at a fixed period have no tail.
0.5.0 has it too in a longer phase. Sharing queues (36478ed8) brings it on sooner, probably since each call takes longer. The runner's pacing has not changed since 0.5.0.

## Candidates

Each was behind a temporary switch. They ran in turn, six times each, on 32 quiet vCPUs. Times are in µs.

| Variant | p50 | p99 |
|---|---|---|
| 0.5.0 | 12.3 to 13.3 | 154, 147, 172, 152, 170, 164 |
| Unchanged | 15.4 to 22.0 | 3932, 4063, 1753, 1032, 4030, 1524 |
| No shared queues | 12.8 to 16.9 | 201, 250, 172, 152, 4129, 219 |
| Lingering only after pauses under 4 µs | 14.1 to 16.9 | 516, 909, 184, 3899, 1573, 983 |
| No `SleepHabit` | 14.3 to 21.8 | 3932, 4194, 201, 336, 360, 3932 |
| A first allocation keeps all neighbours | 13.8 to 22.0 | 352, 4030, 4129, 223, 389, 4260 |
| No `prepare_to_retire` | 14.0 to 19.5 | 4096, 1425, 180, 231, 672, 639 |
| No early prefetches | 14.7 to 21.2 | 4325, 1753, 1311, 270, 1835, 647 |
| No noted room under the cap | 15.5 to 24.1 | 1688, 1491, 2294, 1393, 303, 4325 |
| No booked looks at the lock | 15.4 to 24.1 | 4391, 487, 299, 1720, 3932, 1884 |
| The first two of those eight | 13.3 to 17.4 | 1704, 162, 141, 1917, 2081, 143 |
| All eight | 13.4 to 14.5 | 729, 256, 160, 152, 150, 324 |
| The housekeeper speeds up at any work | 14.6 to 28.7 | 639, 274, 115, 467, 598, 162 |

## Remedies

*Owning:* a writer keeps its queue after 32 calls under 20 ms apart, in place of 1 ms. *Brisk ticks:* each free earns a busy housekeeper one pause of at most 120 µs, and it saves up to 64.

These are p50/p99 in µs. Those in brackets are from runs in which the hypervisor kept cores waiting for 22 to 325 s, against under 3 s in the others. Every run passed the runner's checks.

| Load | Variant | Quiet | Disturbed |
|---|---|---|---|
| 52019 | 0.5.0 | 12.3/139, 12.4/145 | (57/4981, 20/1114, 17/606, 16/1098) |
| | Unchanged | 21.2/1786, 13.8/190, 16.4/3998, 19.7/4194 | (20/532, 124/14811) |
| | Unchanged, but readers wake at a fixed period | 12.4/99, 12.4/105, 12.4/99, 12.8/102 | (23/1008, 24/1245) |
| | Owning | 17.9/1458, 13.1/340, 13.2/184, 12.7/160 | (28/2851, 113/13631) |
| | Brisk ticks | 19.2/713, 14.0/145, 16.3/565, 16.9/287 | (40/4784, 26/1720) |
| | Both | 13.3/145, 12.7/152, 13.1/145, 16.6/500 | (35/2884, 23/1245) |
| 52019 for 8 s | 0.5.0 | 14.0/2081, 12.0/168 | (54/6947, 18/623, 17/786, 28/2097) |
| | Owning | 14.0/3998, 21.5/4162 | (20/926) |
| | Brisk ticks | 22.0/639, 18.2/647 | (21/573) |
| | Both | 13.8/512, 25.1/655 | (22/1540) |
| `night.toml`, at 2 GB for 2 s | Unchanged | 5.6/270, 5.9/565 | (2851/23593) |
| | Both | 6.0/471, 5.9/205 | (7012/41419) |
| `day.toml`, likewise | Unchanged | 5.9/463, 6.1/1311 | (6029/36700) |
| | Both | 5.5/109, 6.4/1556 | (5440/44564) |
| [4,096 readers that write](bugs/readers-that-write-and-idle-stall-every-free.md) | Unchanged | 27.1/1016, 20.2/1008 | (203/7799) |
| | Owning | 20.2/1016, 21.2/1024 | (2228/23331) |
| | Both | 18.7/291, 20.7/315 | (1589/33030) |

Owning only puts the bunch off. Brisk ticks cut its tail to about 0.65 ms, at a price: in the last load the housekeeper took 0.3 of a core in place of 0.05. By day and at night it stayed at 0.01 in the quiet runs,
and rose from 0.03 or 0.04 to about 0.1 in the disturbed ones.

Brisk ticks are not in the product, because of that price. Both trials are in `experiments/brisk_ticks`.

## The trace

A temporary trace recorded each reader's wake, each tick of the housekeeper with its pause, and each free with its age and its thread. It is in `experiments/idle_wakeup`, against a752c022.
These are 1.8 s, or 360,000 frees, of each run. A *gap* is over 1 ms in which no reader woke, and a *slow* free took over 0.5 ms. The small form has 18 readers on two cores, which rest as long.

| Run | Time in gaps | Slow frees | Of those, run by the housekeeper | Of those slow, retired with over 0.4 ms of its pause to go |
|---|---|---|---|---|
| 52019 on 32 vCPUs | 44%, 39% | 63,607; 64,534 | 57,668; 57,336 | 49,099; 48,385 |
| The small form | 74%, 73% | 81,863; 75,643 | 77,876; 69,636 | 58,772; 55,619 |

So the readers do bunch, and the tail is frees that wait for a sleeping housekeeper. Meanwhile the dedicated writer was polling 100,000 times a second, and ran only its own.

## Writers run what idle writers leave

A processor that goes idle marks the queue of its last frees. Any writer that collects also runs the due frees of marked queues, once for each grace period and about 64 at a time. The mark is the bit
that a released queue already had, so the segment keeps its layout. `idle()` itself runs no free, since its caller may hold a lock that `on_free` takes.

Pairs are p50/p99 in µs, from variants that took turns.

| Load | Variant | Runs | The housekeeper's cores |
|---|---|---|---|
| 4,096 paced readers make half of 50,000 a second; 32 vCPUs | Before | 8.1/967, 8.4/983, 4.9/901 | 0.03 to 0.05 |
| | After | 8.3/103, 5.7/53, 5.1/42 | 0.01 |
| 52019, while the hypervisor kept cores waiting for 36 s | 0.5.0 | 22/983, 21/2163, 21/2064, 25/2490 | 0.26 to 0.38 |
| | Before | 26/1556, 40/2425, 36/2785, 33/2048 | 0.18 to 0.33 |
| | After | 25/1262, 22/1229, 29/2032, 20/1130 | 0.01 |
| The small form, on a busy machine | 0.5.0 | 29/4391, 25/4325 | 0.03 |
| | Before | 29/4456, 33/4456 | 0.03 |
| | After | 27/639, 31/655 | 0.005 |
| The same, but readers make every replacement | 0.5.0 | 950/4588, 975/4522 | 0.04 |
| | Before | 1065/4719, 1196/4850 | 0.05 |
| | After | 397/4456, 467/4391 | 0.03 |

In the traces afterwards, the housekeeper ran 2 and 330 of 360,000 frees. Readers can still bunch, and p99 is then 0.6 to 1 ms, probably since they preempt each other's sections.
With no writer at work between bunches, the tail stays as it was in 0.5.0.

**A wakeup was tried and dropped.** A processor that left 16 frees or more ended the housekeeper's pause. By itself that gave p99 of 5,243 and 4,456 in the small form, and with no dedicated writer
it gave over 5,000 with or without the help. The likely reason is that the wakeup comes before the frees are due.

## Owning, up to a bound

With every queue shared, 18 readers and 16,000 replacements a second, p50 was 11.6, 14.3, 15.1 and 13.6 µs. With none shared it was 6.3, 11.8, 12.5 and 10.5. So calls 20 ms apart now earn a queue,
but only until the pool has 512, which take 16 MB. [The last sweep](sweep-before-0-6.md#the-final-code) has both changes together.
