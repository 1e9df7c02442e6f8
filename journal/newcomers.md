# A crowd of newcomers

**Problem** When [100 machines joined 7](fleet-second-profile.md), p99 rose from 35 ms to 96, where twice is allowed. The grown fleet's own p99 was 77, so that run could not show what catching up costs.
`gracetree-sim growth --loaded --rate 50000 --seconds 6` can, and found two causes.

- A relay sent a guest a whole window of its backlog, 2 MiB, before it passed on the next wave. It now sends eight batches at each poll.
- A guest sees the head only through the guests that feed it. So it could join while they were still behind, and frees then waited for it. It now rests first, for 50 µs for each record that was logged while it caught up, and at most 0.3 s.

Cells are p99 in ms over the 6 s in which 99 hosts arrive.

| | 8 hosts grow to 107 | The same in three sites, with restores of 2 s | 61 grow to 160, with slower replicas |
|---|---|---|---|
| Before they come, and afterwards | 23, 32 | 63, 71 | 32, 36 |
| As it was | 99 | 219 | |
| Joining only after a lap of under 10 ms | 105 | 199 | 54 |
| Slices | 94 | 122 | 110 |
| Slices and the short lap | 97 | 106 | 37 |
| **Slices and the rest**, two seeds | 33, 33 | 78, 70 | 38, 36 |

The short lap was our first guess. It fails because a lap to a stale head takes no time.

**Not measured on separate machines.** The simulator charges for each frame of a backlog, where an agent writes many at once, so it may overstate the first cause. On those 107 machines the grown fleet was by itself 2.2 times as slow as seven hosts,
which no way of catching up can mend. Local processes cannot settle it either: four newcomers that shared three busy cores with the whole cluster, just after a change of root, raised p99 from 25 to 122 ms.

**Cost** Under load a host joins up to 0.3 s later, and admits its readers that much later.

**Test** `ProtocolScenario.ACrowdOfNewcomersDoesNotDoubleTheWaitForFrees`, whose p99 fell from 264 to 36 ms.
