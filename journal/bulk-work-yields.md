# Bulk work yields to changes

**Problem.** During a reload of 43 million rules, changes at 50,000 a second had a p99 of 108 to 138 ms, and the longest took 171 to 246. The aim was 10 and 50.

**Roofline.** A reload shares no data with a change but the switch, which holds records for at most 20 ms. With no reload, p99 is 3 to 4 ms.

A trace of the scheduler's events, with the stack of each wait, showed what stood in front of a change.

| Where | Cause | Change |
|---|---|---|
| A core | The parser, both builds and the checkpoint each started a thread for every core | `BulkWork` keeps them all off the same few cores |
| A lock | `MADV_COLLAPSE` holds the address space's lock while it waits for every core, which took up to 800 ms. The applier needed that lock each time glibc grew its arena by a page | The agent grows arenas by 48 MiB. A coordinator with etcd does not |
| The same lock | Its holder could wait behind a coordinator's slice of 50 ms | Slices of 5 ms |
| The disk | Removing a file discards its blocks, at about 10 ms for 128 MB | A removed file is cut by 8 MiB at a time, with rests |
| The disk | The log's flush queued behind 2 MiB of each file being written | Steps of 256 KiB |

## Cores

One run each, with 43 million rules, 4,096 readers on 26 cores, and six cores for all else. They have the [compact replica](compact-replica.md), and none of the changes to locks or removal. Times are until in force.

| Design | p50 | p99 | Longest | The reload takes |
|---|---|---|---|---|
| Every core | 5.4 ms | 36 ms | 83 ms | 24 s |
| Every core, at nice 19 with slices of 0.3 ms; small write steps | 4.3 | 62 | 122 | 25 |
| Two cores left alone; small write steps | 3.0 | 26 | 79 | 27 |
| Three cores left alone (chosen) | 1.7 | 24 | 102 | 32 |
| The same with small write steps, traced, as the virtual machine's first use of its memory | 4.2 | 352 | 668 | 60 |

The guess was that a low priority would do. It made the tail worse, probably because a thread that holds a lock then waits longer for its core. A priority also counts only within one session or control group.
Leaving cores alone costs a reload a third more time on six cores. A first load builds on every core.

## Locks and the disk

Those runs had two spikes: about when the build takes its memory, and after the switch, when old files go. The other changes aim at them, and were measured only together, on four cores shared with compilers.
With 24 million rules the applier's waits of over 6 ms for the lock fell from 15 to none, while p99 stayed at 19 ms; it was 13 to 15 there with no reload. With 12 million, p99 was 12.5 ms against 11.8 with no reload, and the longest 36 ms.

The guess then was that the log's flush waits behind files that are being stored.

## The longest wait

That guess was wrong. On a machine of its own, a sampler read each agent thread's state and kernel stack every 3 ms, and these were matched with the slowest changes of three reloads.

| Run | Seconds that the hypervisor kept cores waiting | p99 | Longest | What stood in front of the slowest changes |
|---|---|---|---|---|
| 1 | 126 | 55 ms | 152 ms | Stolen time, and the virtual machine's first use of its memory, as huge pages are cleared |
| 2 | 84 | 53 | 113 | Stolen time; p99 was 45 ms with no reload |
| 3 | 17 | 8.5 | 85 | One discard. The next longest wait was 21 ms |

Each run had one wait of 81 to 85 ms in which the host's loading thread was in `blkdev_issue_discard`, and the log's flush behind it. A stored file is named by its contents, so loading the same file again replaces the earlier
copy, whose 850 MB were freed at once. Removed files were already freed in steps. Now replaced copies and the drafts of failed loads are too. The measured reload is of the same file; one of another file never had this wait.

## What a reload spends

A reload took 34 s against 0.5.0's 27, and reading its text 1.5 times as long. The guess was a slower parser. But on the same cores the parser was already the faster: the difference is the three cores of six that are left alone.
These are for 8 million lines on three busy cores, in four turns.

| Each row adds to the last | User ns a line | Seconds |
|---|---|---|
| 0.5.0 | 433, 380, 383, 389 | 2.02, 1.45, 1.42, 1.47 |
| 0d15ae1 | 341, 299, 288, 315 | 1.63, 1.18, 1.20, 1.26 |
| Each number is read in one pass | 276, 211, 214, 257 | 1.49, 0.96, 0.99, 1.15 |
| The columns are one function, and each core has two pieces in flight | 242, 194, 226, 244 | 1.17, 0.93, 1.05, 1.13 |

The last row is within the noise. Huge pages for the parsed lines raised the kernel's time by half, and were not kept.
Four fifths of the samples in `ImagePiece::decode` were copies that missed store forwarding, so rules are now decoded in place. That was not timed by itself.

In a profile of a whole reload, over half of what is left is the kernel clearing the new tables' pages, which on a virtual machine includes the hypervisor's faults. Only more cores would shorten that.

At 12 GB a reload [fell from 37 to 31 s](pulses.md#result). 0.5.0 was not timed again, and took 27 in earlier runs.
