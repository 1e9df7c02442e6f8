# What slowed the main job in 0.7.0

## The problem

With one coordinator, 0.7.0 put a change in force in 1.5 ms at the median, where 0.6.0 took 1.2. [Five series of runs](cost-of-the-fixes-of-0-7.md) had not found the cause.

## The cause

The machine has no counters of instructions, so the search went by the diff of the hot path. One fix had added two system calls to each commit: after the flush, `fstat` and `stat` check that the
log's file still has its name. They take 10 µs, but they have a side effect. Since Linux 6.13, asking for a file's times makes its next write record a fine-grained time, so every write dirtied the inode.
On ext4 without a journal, the flush then writes the inode too. That is a third trip to the disk, which otherwise happens once in a tick of the kernel's clock.

A small program wrote two blocks and flushed them, 1,000 times for each variant, with the variants taking turns. It ran twice, on Linux 7.3 and a busy machine.

| Variant | Median, µs |
|---|---|
| No check, as in 0.6.0 | 218, 216 |
| `stat` and `fstat`, as in 0.7.0 | 326, 310 |
| **`statx` for the inode's number alone: chosen** | 228, 218 |
| Two direct writes in turn, and a flush | 301, 279 |
| Two direct writes at once, and a flush | 211, 199 |
| The floor's single direct write | 195, 188 |

A change waits for one and a half commits, so this explains about 0.15 ms of the 0.3. The check itself stays. Other file systems were not tried, and one with a journal may never have paid this.
Direct writes would gain under a tenth more, and were not built.

## In the whole job

The two versions took turns on 32 virtual cores, at 50,000 changes a second. Pairs are p50 / p99 in ms until in force, for one phase of 4 s each. The new version also had [a window for each client](fair-queues.md).

| | 0.7.0 | With `statx` |
|---|---|---|
| 12 GB and 4,096 readers | 2.24 / 8.9, 2.47 / 9.6, 1.98 / 6.1, 1.94 / 6.2 | 2.06 / 11.1, 1.72 / 8.9, 5.39 / 22.3, 1.53 / 8.5 |
| 3 million rules and 26 readers | 1.76 / 6.1, 1.53 / 5.4 | 1.50 / 5.1, 1.25 / 4.7 |

The median was lower in five of six phases. The hypervisor kept the cores waiting for 14 s in the run that had 5.39, and for under 4 s in the others.
**At 12 GB the p99 was higher in three of four phases, and no gain there is shown.** Those runs wrote the cached log in pieces, a variant that also had the worse p99 below and was dropped. They were not repeated without it.

## The reads

The reader's path is the same in both releases. In four phases of 4 s on 32 cores, with 12 GB and 4,096 readers, 0.7.0 read at 96, 98, 96 and 99% of the rate in the calm phases on either side.
The calm phases themselves differed by up to 5%, so the earlier figure of 94% against 98% is within the noise of that method.

## What stands between this and twice the floor

A trace of system calls at 50,000 changes a second, on three busy cores, gave these steps. The flush is a median, and the rest is read from a few cycles.

| Step | µs |
|---|---|
| Half of the client's gap | 200 |
| From the client through the host to the coordinator | 60 to 150 |
| Half a cycle of the store, and the change's own flush of 320 | About 570 |
| Of each cycle, with the disk idle: checking the name, sending the batch, reading requests and making the next batch | 180 to 290 |
| To the host, applying, and to the client | 170 to 360 |

The floor has only the third row, with a shorter cycle. [Earlier trials](one-process-or-two.md) already tried one process, and starting the next write sooner. Two more variants ran twice each on 32 cores,
with 3 million rules. Pairs are p50 / p99 in ms until in force, and the floor had 0.49 / 3.8 and 0.50 / 3.1.

| Variant | First run | Second run |
|---|---|---|
| As it is | 1.50 / 5.1 | 1.25 / 4.7 |
| The host writes its cached log in pieces of 64 KiB | 1.47 / 6.6 | 1.53 / 7.4 |
| That, and a client's gap of 250 µs in place of 400 | 1.59 / 6.6 | 1.44 / 4.9 |
| That, and a gap of 120 µs | 1.20 / 4.7 | 1.36 / 6.2 |

**Neither was kept.** The pieces were meant to keep a megabyte's flush from delaying commits, and made the p99 no better. The shortest gap may gain 0.2 ms, which is no more than runs differ by, and it costs processor time.
