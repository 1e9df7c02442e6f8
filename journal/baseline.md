# Baselines

## `baseline-host`: b18e28d

The first commit that was seen to run the main job from start to finish. `gracetree run day.toml --check inline`: 4,096
processors, 12 GB, 50,000 replacements a second, 10 s, on 32 EPYC vCPUs of a shared host. Every promise held in each run.

| Run | Retire-to-free p50 | p99 | p99.9 | Reads a second | Tracker cores | Peak memory |
|---|---|---|---|---|---|---|
| 1 | 8.4 µs | 614 µs | 1.8 ms | 260 M | 0.84 | 12.65 GB |
| 2 | 8.7 µs | 29.9 ms | 85 ms | 246 M | 0.86 | 12.67 GB |
| 3 | 7.9 µs | 827 µs | 2.5 ms | 255 M | 0.79 | 12.60 GB |

In the second run the virtual cores waited 7.9 s in all for the host's.

## `baseline-cluster`: eec2724

The first commit with a run on several hosts from start to finish, through every host fault. `cluster.toml` on local
processes: 1,683,379 frees, each run once, and no violation in 185 million checked reads. Silent hosts were named in 0.8 to
1.4 s. On 110 one-core machines, one run: day p50 112 ms and p99 671 ms; night p99 176 ms.
