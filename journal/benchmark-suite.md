# Making `make bench` short enough to run

**Problem.** The suite took about an hour, mostly in building and dropping 12 GB tables, and had never been run whole. Its published
figures mixed commits, many cells had one run, and targets were judged by eye.

| Option | Fate |
|---|---|
| Keep one table in shared memory for all runs | Each tracker would inherit a heap that the last had churned, and the runner's count of blocks assumes a new one. Not built |
| Smaller tables | The targets name 12 GB |
| **Cases as phases of one run; one run only for peers that are far behind** | 222 runs in about 20 minutes |
| Pick the best peers from a first round, and repeat only those | One noisy p99 would drop a good peer. The list is fixed instead |

Sharing a run has a price: a slow peer's last frees of the night wait for the day's readers. The other order was worse.

Verdicts use the ratio within each round, and show every round. That shows what medians hid: on both machines, one reader kill in
three left p99 at 6 to 8 ms for the next half second.

## What went wrong

- **The counts of scale** read 626 transfers at 16,384 processors, over 364 grace periods. The model's one lock let the housekeepers
  starve the thread that plays the readers, so they looked late and were hurried. A slowed clock left 88, and a stopped one 21 to 52,
  since probes go by real time. With a lock for each group of lines as well, it is 17 at every size, in 1 s in place of 52.
- **The floor of pauses** was dropped from the published results. `gracetree-pauses` then spun on every core, so any stray process
  preempted it: it gave 6.6 ms on family 26 beside a real p99 of 26 µs. On family 25 it gave 39 µs to 1.3 ms.
- A rehearsal while the hypervisor was crowded gave p99 of 1 to 50 ms for every tracker. Rows now record the CPU time that it took.
