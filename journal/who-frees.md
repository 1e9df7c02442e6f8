# Who runs a writer's frees

A sleep costs about 24 µs of CPU and a wake 30 to 60 µs, against a grace period of 2 to 4 µs. So the thread that notices
the end of a grace period decides both the latency and the CPU bill.

`experiment-collecting`: one writer at 50,000 a second, 24 busy readers with 2 µs sections, three runs of 1 s, 32 EPYC vCPUs.

| Who frees | p50, µs | p99, µs | Writer's cores | Housekeepers' cores |
|---|---|---|---|---|
| The writer, polling `collect()` | 3.2, 3.2, 3.2 | 44, 268, 98 | 0.19-0.22 | 0.03 |
| The writer, in its next `replace` | 21.5, 21.2, 21.6 | 82, 365, 82 | 0.07-0.08 | 0.03 |
| A housekeeper alone | 41, 44, 45 | 158, 1,052, 163 | 0.07-0.08 | 0.42-0.45 |

The housekeeper is both the slowest and the dearest. So every `replace` collects earlier frees, which costs nothing that we
can measure, and a writer that wants microseconds polls. The housekeeper stays as the backstop: it ticks every 30 µs while
it runs more than an eighth of the frees, slows to 1 ms while writers run their own, and sleeps when nothing is pending.

We first meant to speed it up whenever it found any due free. It would then have found one at about every fifth tick, by
racing the writer, and never slowed down. Hence the share.

The workload's writers poll, and so do those of `dpdk-inline` and `ck`. Given the same loop, DPDK comes within a factor of two
of our median and matches our p99. Most of the gain over peers as documented is this choice and yielding, not the tree.
