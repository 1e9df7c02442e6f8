# What happens near the highest rate

## The problem

At 300,000 replacements a second on 20 one-core VMs, one run in three had a p99 of 10.5 s, where 0.2.0 had never passed 713 ms. Its
logs were lost. The suspects were the changes since: earlier checkpoints, keepers reading the stored log, and etcd's flags.

## It was no regression

The next VMs were far quicker: both builds had 43 to 155 ms at that rate. So we raised the rate, and also slowed the machines with a
real-time thread that takes 60% of each core. Runs had 17 hosts, 8 writers, a 1 GB table and 15 s of load. Builds took turns, on ten
sets of machines.

| Load | Build | Runs | Median p99, s | Over 2 s | Over 7 s | Worst | An agent stopped |
|---|---|---|---|---|---|---|---|
| 300,000, slowed | 0.2.0 | 20 | 2.9 | 11 | 7 | 22.3 | 0 |
| | Before | 20 | 1.0 | 5 | 4 | 16.4 | 1 |
| | After | 20 | 0.9 | 8 | 1 | 12.9 | 0 |
| 900,000 | 0.2.0 | 10 | 6.1 | 10 | 3 | 13.8 | 6 |
| | Before | 20 | 4.4 | 15 | 1 | 9.3 | 12 |
| | After | 20 | 2.5 | 10 | 1 | 10.5 | 5 |

0.2.0 collapses at least as often. None of the suspects was involved in the runs that we read: the root stayed, and records were accepted
as quickly as ever, while frees fell ever further behind. The lost run was probably of this kind, but that cannot be shown.

An agent stopped when its 2 GiB `/dev/shm` filled before the cap of 1 GB was reached. That ends a run, and so flatters its p99.

## A host that lags needs new memory, and so lags more

In those runs a host's applier took three times its usual CPU for the same records: 640 ms a second against 220. It did so while its
heap was growing, and a VM is slow to supply a page that it has not touched lately. We infer that link from the timing; it was not profiled.

The heap grew because news of frees waited in line. A host that was 3 s behind passed a position, the root freed it at once, and the host
reached that batch 3 s later. So the slowest host reused the least memory, and a short delay fed itself.

Now each batch is delivered with the newest free that has arrived, as far as the replica has applied. That frees nothing which the log
has not freed, and no format changes. On the slowest set of machines, in consecutive runs:

| | Retired MB after 3, 8 and 13 s of load | Freed in the last second of load | p99 |
|---|---|---|---|
| Before | 93, 375, 745 | 47,000 | 11.4 s |
| After | 28, 75, 37 | 331,000 | 2.9 s |

It removes the feedback, not the cost. The quicker hosts must still hold what the slowest has not passed, and p99 then levels off at
several seconds. Runs over 2 s were no rarer at 300,000; the new build began each series there, on the coldest memory.

## An overloaded root loses its place

The 12.9 s was another kind. The root's core was full, it was replaced seven times in 18 s, and the accepted rate fell from 290,000 to
35,000 a second. With a quarter of a core for each coordinator that happened in all ten runs. **It is not fixed.**

We blamed repeats: after 0.3 s without progress, and for each new root, a host sends its whole backlog again, up to 16 MiB. In the
simulator that alone can keep an overloaded cluster from ever recovering, and a window of records cures it.

| Tried | On VMs, 300,000 offered | Verdict |
|---|---|---|
| Nothing | 0 of 10 runs kept up; 3 to 21 roots | |
| At most 2 MiB on its way from a host | 1 of 10; 1 to 18 roots | No clear gain |
| The same, and a repeat starts with one run | 1 of the 3 that were waited for | No clear gain |

Neither was kept; `experiments/send_window` has them. The logs show etcd itself losing its quorum, so the next thing to try is smaller batches while commits are slow.

Those runs also report leaked blocks and differing replicas, with no violation and no accepted record lost. The director allowed 0.5 s for
records whose writers have given up. In the run above the log was still growing after that, so replicas were stopped at different positions.
It now waits until the log has stood still for 2 s. That was not tried under this overload.

## The root's memory

Under 12 MB of records a second the root's agent had crept from 196 to 254 MB in 100 s. These runs had three hosts, on one machine.

| Build | Private MB at 100, 300 and 600 s | At 1,800 s | A standby |
|---|---|---|---|
| Before | 239, 262, 269 | | 75 |
| Before, with `MALLOC_ARENA_MAX=1` | 154, 158 | | 69 |
| After | 178, 198, 205 | 228 | 21 to 28 |

The creep is free space in the allocator's arenas: the store's 32 threads take turns, and each keeps the most that it has needed.
In a run of 16 minutes the bytes in use stayed at 85 to 87 MB from the third minute on, while the arenas grew from 204 to 248 MB. So nothing
leaks, but the size had not quite stopped rising after 30 minutes. A library should not set the allocator's options, so that stays.

The saving is another matter: every keeper held 48 MiB of log for children, and never has any.
