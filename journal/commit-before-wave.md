# The commit before the wave, or overlapping the two

## Problem

A record waits for two commits: its own, and that of the "freed through" record. With one commit running at a time, each
also waits for the one before it. At 6 ms a commit that is about 18 of 43 ms.

## Options

- **Commit first.** Nothing leaves the root uncommitted.
- **Tentative batches.** The bytes go down while the commit runs, and hosts keep them aside until a short notice follows.
  Applying before the notice is not an option: readers would see a change that may be lost.
- **Early release.** What is complete stays complete whatever becomes of the commit, so the root tells the writers' hosts
  as it starts to commit it.

Both overlaps are in `experiments/overlapped_commit`, which links them into the real agent.

## On real machines

91 one-core machines under the day load, 7 s a run, the settings in turn; p50 / p99 retire-to-free in ms. The method is in
[cluster-data-path.md](cluster-data-path.md).

| Option | Three runs | Two runs on 77 other machines | A leaf's agent, % of a core |
|---|---|---|---|
| Commit first | 56 / 121, 48 / 73, 47 / 74 | 47 / 122, 39 / 58 | 5.2 |
| Tentative batches | 49 / 71, 43 / 76, 43 / 66 | 89 / 252, 49 / 88 | 6.3 |
| Early release | 48 / 90, 39 / 62, 41 / 62 | 43 / 80, 36 / 69 | 5.5 |

Tentative batches gain about 4 ms at the median when all is well, as the notice is quicker to pass on than the batch.
They add a message on every link, and in the runs on 77 machines they lost. Early release saves the second commit, 5 to
7 ms, for the writers directly under the root. It leaves p99 at 4.8 times the bare wave's or more.

## In the simulator

An earlier form of the experiment ran over the simulator, with four waves in flight: fanout 10, writers under the root, 60 µs of CPU for a frame and 20 µs for a
kilobyte, 0.5 to 2 ms a hop. Cells are p99 retire-to-free in ms, the best and worst of three seeds.

| Hosts | Commit | Updates | Commit first | Tentative batches | Early release |
|---|---|---|---|---|---|
| 110 | 6 ms | 0.75 MB/s | 53-56 | 45-47 | 47-48 |
| 997 | 6 ms | 0.75 MB/s | 58-60 | 48-49 | 51-53 |
| 110 | 20 ms | 0.75 MB/s | 122-127 | 94-95 | 103-106 |
| 997 | 20 ms | 0.75 MB/s | 140-142 | 107-111 | 116-122 |
| 110 | 6 ms | 2.4 MB/s | 122-165 | 2,103-2,563 | 118-135 |
| Busiest machine's frames a batch, first row | | | 31 | 44 | 44 |

The guess was that tentative batches would gain almost nothing, since the notice has as far to travel as the batch. They
gain 15 to 25%, because the root's sending then fills the time in which it waits for the store. But the model's store
costs the root no CPU, whereas etcd's leader spends about 4 ms on a commit, on that same core. So much of that gain is
not there to be had. And the extra frames tip a root that is nearly saturated into collapse.

## Choice

Commit first. It sends the fewest frames where frames are the limit, and degrades gently. Early release is worth 12 to
17% and is safe, but it gives up the rule that no host frees before the log says so. The design requires that rule, and
it is what lets a checker judge every free against the log alone.
