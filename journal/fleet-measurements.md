# Measuring the fleet at 1,000 and 110 machines

[docs/fleet.md](../docs/fleet.md#measurements) has the targets, the results and the method. This entry has the runs that
the manual sums up, and what stands behind each miss. 1,000 machines ran 51fd2f8. Times are p50 / p99 in ms.

## Every run of the floor

Shapes are the root's fanout, the relays' fanout and the batch period. Rounds are in order, and each began with our run.

| 1,000 machines | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Day, 10, 10, 5 ms, straight after our run | 99 / 809 (1,000 ns a record) | 120 / 780 | 69 / 793 |
| Day, 10, 10, 5 ms | 47 / 143 | | |
| Day, 10, 10, 10 ms | | 57 / 222 | 51 / 146 |
| Day, 6, 6, 5 ms | | 50 / 118 | |
| Day, 32, 10, 10 ms | **45 / 114** | | |
| Night, 10, 10, 5 ms | 35 / 79 | 43 / 138 | 48 / 185 |

The first row is not used. It is slow every time, in its commits too, probably because each machine had just freed a
gigabyte. Strict alternation with one run of the floor would have shown us four times better than the floor at p99.

| 110 machines, d2edcf9 | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Day, 5, 5, 5 ms, straight after our run; not used | 47 / 593 | 41 / 705 | 78 / 984 |
| Day, 10, 10, 5 ms | 39 / 216 | 33 / 215 | 32 / 176 |
| Night, 10, 10, 5 ms | 29 / 131 | 27 / 78 | 25 / 115 |

At 500,000 a second, with readers at 12%, fanout 3 carried 482,000 at 688 / 1,281, straight after our run. Fanout 2, at 300 ns a record,
carried 497,000 at 75 / 229. The floor does not
time what is unfinished at its end, which flatters it. The machines for `cluster.toml` were started and used during the rounds at 110.
Our second round at each size, and the sustained run, had a profiler on a few machines for some seconds.

## Missed: within 1.5 times the floor

| Median, ms, over the day and night runs | Queue | Commit | Wave | Of the wave, the slowest applying |
|---|---|---|---|---|
| 1,000 machines | 8 to 12 | 7 to 13 | 38 to 62 | 2 to 5 |
| The floor, whose queue is half its period | 2.5 to 5 | 4 | 22 to 39 | |
| 110 machines | 6 to 8 | 5 to 9 | 29 to 39 | 4 to 8 |
| The floor | 2.5 | 4 | 12 to 26 | |

No core is full: at 1,000 the root's machine was 54% idle, and two sampled hosts 62%. A commit through etcd takes up to three times a bare
flush. Only one is in flight, so the queue is as long again; together they are 5 to 17 ms of the gap. The rest is in the wave, where we add TLS,
real applying and a local grace period. The floor's own p99 is two to six times its p50, so the machines' stalls set the tail for both,
which is why p99 fell less than p50 against 0.3.0. Two commits in flight are the next thing to try.

## Missed: 500,000 a second, and 80% of it in a flood

The guess was that applying would be the limit. The figures point at the relays' bytes first:

| | Accepted | The busiest agent's bytes, in and out |
|---|---|---|
| 110, fanout 5, 60 s at 500,000 | 190,000 | 35 MB/s |
| 110, `overload.toml` at 200,000, 500,000 and 3 million | 194,000, 217,000, 149,000 | 34, 40, 28 MB/s |
| 1,000, fanout 10, 3 million | 114,000 | 34 MB/s |

Both sizes stop near 35 MB/s, with waves of 180 to 220 ms, of which the slowest applying is 16 to 46. That is about 30 bytes a record
for each link, against the record's own 18. At that speed, fanout 5 allows 195,000 and fanout 10 allows 105,000; 500,000 would need fanout 2
and 23 bytes. Applying is close behind. Two sampled hosts spent 24 and 27% of their core on it at 190,000 a second, or 1.3 to 1.4 µs a record, where a
machine of its own takes 0.6. At 500,000 that is 70% of a core, beside 20% for readers and 15% for the tunnels. The profile is flat but for
`Writer::allocate`, at a fifth. In a rehearsal on other machines, fanouts 5, 3 and 2 accepted 275,000, 296,000 and 255,000, so no shape suffices.

In the flood each writer's one core also makes and refuses 375,000 requests a second, and writers ran 570 to 770 ms late at p99. Every free waits for those
hosts. That probably explains both the lower rate and the late verdicts at 1,000, but no writer's host was profiled in a flood.

## Missed: a leaf under 8%

On two hosts of the 1,000, the applier took 6 and 7.5% of the core, and the rest of the agent about 3 to 4. At the 0.6 µs of a machine of its own,
applying would take 3%. On fw1_10k, which fits the cache, the leaf takes 7 to 9%, against 0.3.0's 4%: it handles 100 to 167 batches a second
in place of 25 to 31, which comes to about 0.3 ms a batch. That is the price of the lower latency.

The floods named no host. Whether the root changed in them was not recorded; no free halted for over 0.6 s.

## Missed: the root's death at 250,000 a second

Frees flowed after 1.2 s, against 0.8 s at 50,000. That load is above capacity, so a free took 0.66 s at p50 over the run, and the first free under the
new root pays such a wait on top of the takeover. The takeover itself was not profiled. A rehearsal on other machines took 0.5 s, and failed for its rate too.

## Power loss at 1,000

The last host joined 7.3 s after the last start, and 11.9 s after the first; the root's machine was among the last to start. There was a root after 2.3 s, and the
slowest stage after that was one wave of 4.4 s, as the hosts joined. Even an empty cluster took 4.4 s to join, against 0.7 s at 110. Above 256 machines these tunnels are made
on first use, which may explain it. From empty disks the starts were spread over 18.7 s by a mistake in the script, and the last host joined 2.3 s after the
last start. That shows that 997 hosts can fetch the checkpoint, but not how long they take when all start at once.

The misses with 12 GB are in [host-caches.md](host-caches.md).

## `cluster.toml`

Seeds 301 to 310 first ran on the local processes of a 32-core machine with a load average of 74 to 839, at 51fd2f8. Seeds 302, 303, 307 and 309
failed, having accepted 92, 93, 86 and 78% of what was scheduled outside faults; they broke no other rule. The same ten then ran once each on 27 one-core machines, at
d2edcf9. All passed, with 97.5% or more. There frees took up to 1.3 s to flow after a fault, and 1.2 s after the root's death.
