# Readers that write fall into a bunch

In [the sweep's](sweep-before-0-6.md) draw 52019, retire-to-free had a p99 of 4.1 ms, against 0.14 in 0.5.0.

## Cause

The runner's paced readers make whatever replacements are due, and then rest for 4.6 ms. The first to wake after a gap has the most to do, so those behind catch up with it, and in the end they all wake together.
They leave their last frees to the housekeeper. That has doubled its pause all through the gap, so it now sleeps for up to 4 ms.

The bunch is inferred, since wake times were not recorded. The tail stops at the length of a rest, the housekeeper's CPU time falls as the tail grows, and readers that wake at a fixed period have no tail.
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

Neither is in the product, because of that price, and since the tests of idle wakeups have not run with them. Both are in `experiments/brisk_ticks`.
