# Readers that take turns do not climb

**Problem.** With 4,096 threads taking turns on 28 cores, a climber waits about 200 ns for a shared cache line in every grace period.
Turns already cost most of the 3% that reads may lose, so reads fell to 96.1%. Starting a grace period only every 80 µs
[bought them back](climb.md#crowded-cores), and made p50 seven times 0.3.0's and p99 twice DPDK's. That is the headline number.

**Roofline.** On a crowded machine about one reader a core is in the tree, 28 in all. A reader need not wait for anything: it can
prefetch the number and leave its report in the store buffer. The waiter must then fetch 28 lines. They can overlap, so a free takes a
section, one transfer down and about three up.

| Option | Fate |
|---|---|
| Space the grace periods | Measured below. It is in `experiments/spaced_grace_periods` |
| Prefetch the shared line, and climb at the next safe point | Not built. Cores that share the line would take it from each other meanwhile |
| Bring back seats and a scan beside the tree | Two trackers, with two safety arguments |
| Mark such readers `sampled`, as guards are | That descent visits each reader's state, 16 at a time. And 4,096 guards would make every poll read 512 leaves |
| Climb the core's own levels, and stop below the first shared node | Places only roughly follow cores, and it still fences |
| **Store the word and do not climb. The waiter reads on below words marked `unclimbed`** | Chosen |

The tree's two invariants already cover it: a stale watermark is still true, and every word above a section is active. So the waiter's
walk is one more look, which writes nothing. It goes a level at a time and prefetches, and the upper nodes stay in its cache until a turn
changes. The mark costs one bit of the count. `models/gathering.pml` checks it. Its planted bug, reading the number after the words,
went unseen until the model read the entrant's subtree first.

A walk grows with the number of cores, so only machines of up to 64 gather. On a larger crowded machine readers climb, at about 1% of
their reads. Readers with a core of their own always climb, which is the customer's case.

The mark is advice. A reader who did not write the code found that a climber can drop it, by summing a node just before an entrant marks
it. That costs one grace period 100 µs, until the descent puts it back.

## Measurements

32 EPYC vCPUs (family 25), a 4 GB table, 2 s phases, three rounds in turn with new seeds. The hypervisor took 2 to 3.4 s of CPU time
in the first round, and under 0.3 s in the others. Times are µs.

| | 80 µs gap (d3688a9) | Gathering (ff0bf96) | Tuned DPDK |
|---|---|---|---|
| Day, p50 | 58, 53, 44 | 7.2, 5.8, 4.7 | 14.5, 12.8, 12.7 |
| Day, p99 | 246, 133, 123 | 2,048, 45, 84 | 141, 86, 44 |
| Day, tracker cores | 0.48, 0.49, 0.46 | 0.53, 0.37, 0.33 | 0.50, 0.47, 0.45 |
| Day, reads against `none` | 0.971, 0.969, 0.974 | 0.974, 0.972, 0.975 | |
| Night, p50 | 64, 53, 54 | 7.5, 6.5, 4.7 | 15.0, 12.8, 11.3 |
| Night, p99 | 901, 254, 219 | 197,132, 190, 229 | 135, 70, 58 |
| Night, reads against `none` | 0.975, 0.977, 0.976 | 0.974, 0.973, 0.975 | |

These nights began 0.5 s after a day, and their tail had [another cause](timetable.md#what-failed), since mended.

## At full size

With 12 GB at c0a7e87, in three rounds. [The benchmark's journal](benchmark-suite.md#the-runs-behind-040s-figures) has each run.

- **p99 by day** was 244, 39 and 45 µs against DPDK's 69, 59 and 61. The first had 0.17% of its time stolen, against DPDK's 0.05%.
- **p99 at night** was 426, 90 and 83 against 60, 51 and 57. This night comes first, so each of the 200 threads a second that go busy has
  never shared a core, and has the ordinary policy. It can take the core from a reader in its section, which tuned DPDK's threads,
  all `SCHED_BATCH` from the start, cannot. That is inferred, not traced. Untried: the same night with `--readers tuned` for ours.
- **Reads by day** were 0.967, 0.968 and 0.973 of `none`, below the 4 GB runs above and below 0.3.0's 0.973 to 0.975. The cause is not known.
  One candidate: `--paired` makes readers go idle and busy every 26 ms, and a reader that goes busy climbs until its next pause.
  Untried: marking it `unclimbed` at once if it still has its turn.
