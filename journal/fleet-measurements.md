# Measuring the fleet at 1,000 and 110 machines

[earlier-figures.md](earlier-figures.md#the-fleet) has the targets, the results and the method. This entry has the runs that
the manual sums up. Times are p50 / p99 in ms. The first section is about the last runs at 110. The rest is about the earlier ones, on other machines, with the agent inside the
runner: 51fd2f8 at 1,000, and d2edcf9 at 110. [fleet-profile.md](fleet-profile.md) explains the misses, and refutes the guess below that the relays' bytes limit the rate.

## The last runs at 110

The order was written down first. A round is a pause of 10 s, the floor by day, the floor by night, and `fleet.toml`. The floor's shape was the one with
the best p50 in a sweep by day. Shapes are the root's fanout, the relays' fanout and the batch period.

| The floor | Day | Night |
|---|---|---|
| While profiling, 10, 10, 5 ms | 21 / 53, 22 / 42, 22 / 51 | 20 / 76 |
| The sweep: 10, 10, 5 ms; 5, 5, 5 ms; 10, 10, 3 ms | 28 / 63; 28 / 66; 37 / 70 | |
| The sweep: **16, 6, 5 ms** | 26 / 149 | |
| Three rounds in which `fleet.toml` did not start | 29 / 134, 26 / 203, 19 / 31 | 21 / 75, 27 / 210, 18 / 29 |
| The three rounds in the manual | 22 / 72, 19 / 42, 23 / 98 | 19 / 37, 19 / 66, 19 / 68 |

A mistake in the script's template kept our run from starting in the first three rounds, which gave the figures for fw1_10k. The rounds were then made again. Against all six, the ratios would be
1.9 and 1.4 by day, and 1.9 and 1.9 by night.

d2edcf9 had 49 / 206 by day and 46 / 193 by night, and 35dfdcb has 43 / 118 and 36 / 127. Yet the ratios are worse, since the floor went from 33 / 215 to 22 / 72. The machines
were others, so neither change is known to be the code's. On fw1_10k, 0.3.0 likewise went from 89 / 222 to 59 / 104.

Rehearsals at f8748d3 gave 206,000 a second in a flood with the root killed, frees after 0.8 s, and no report; and frees within 0.2 s of a fence. In the measured flood, the reader that was named was runnable for 1.02 s.
Its host was not profiled, so whether its own load or another tenant kept it off the core is not known. The late verdicts of the sustained run were not profiled either. A record waits 110 ms at the root and 220 in the
wave there, so a stall of the slowest host for half a second would explain them.

`cluster.toml` first ran under seeds 401 to 410, and 410 failed: its rollback never struck. The runner copied the older disk on the supervisor's thread, which took 3 to 7 s on one core,
and gave up a fault that was 4 s late. The copy is now made in the background, without etcd's unwritten room. Those ten then passed with every fault on time, as did seeds 411 to 420 at 35dfdcb. In those, frees took up to
1.4 s to flow after the root's death or a wiped host's return; these coordinators have one core, and every read is checked.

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
failed, having accepted 92, 93, 86 and 78% of what was scheduled outside faults; they broke no other rule. Their faults struck on time, no outcome was unknown, and the hosts were 220 to 290 ms late in applying, with waves of 400 to 760 ms. The root
keeps the log within 200 ms of the slowest host, so refusing was what flow control should do. No fault of the product was found behind them. The same ten then ran once each on 27 one-core machines, at
d2edcf9. All passed, with 97.5% or more. There frees took up to 1.3 s to flow after a fault, and 1.2 s after the root's death.
