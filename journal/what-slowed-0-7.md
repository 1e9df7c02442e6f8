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
