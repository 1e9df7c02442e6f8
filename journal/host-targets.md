# Servers, DPDK and the idle machine: each target and its figure

Each figure is a median, and its link has the runs. *Busy* marks those from a machine that other work shared.

## Speed

Times are in ns unless marked.

| Work | Target | Figure | Verdict |
|---|---|---|---|
| A section every 10 µs | 25, where liburcu takes 8 | [8 more than liburcu](lingering.md#results): 50 against 42, with the clock | Met |
| Idle and busy in C; with qsbr | 25; 40 | [9.6; 32](lingering.md#results) | Met |
| `rcu_retire` with 4 threads | 180 | [228](deferring-cheaply.md#a-third-pass) | **Missed** |
| `defer_rcu` with 1 thread | 150 | [129](deferring-cheaply.md#a-second-pass) | Met; two runs of nine were over |
| `defer_rcu` with 4 threads | liburcu's, 178 on another day | [151](deferring-cheaply.md#a-second-pass) | Met |
| `synchronize_rcu` with 3 qsbr readers | liburcu's 1,175 | [844](lingering.md#results) | Met |
| A process with one section | 5 ms | [3.9](deferring-cheaply.md); 4.1 at 55334867 (busy) | Met |
| gdnsd with 4 threads on 2 cores, while zones reload | Within 5% of liburcu | [80,000 a second against 81,000](lingering.md#results) (busy) | Met |
| Knot, likewise | The same | [59,000 against 60,000](lingering.md#results) (busy) | Met |
| The night's reads in `wide.toml` | 96% | [91.5%](wide-reads.md#the-night), where DPDK had 95.1 | **Missed** |
| Retire-to-free in `wide.toml` | No worse | [82 and 12.7 µs against 83 and 13.1](beside-the-peers.md) | Met |
| Retire-to-free in `night.toml` | No worse | [6.6 µs against 7.0](lingering.md#the-nights-median), in twelve runs each | Met |
| `gracetree-scale-counts 4096` | Its bounds | 336 samples, 14 writes and 257 readers | Met |

## Wakeups a second

| When idle | Target | Figure | Verdict |
|---|---|---|---|
| One domain, of any size | 5 | 4 by default, and at most 5 with 65,536 places (`Night.*`) | Met, but 4,096 *registered* processors [cost 22](night-timers.md) |
| 100 processes in a domain | 2 more each, and none as the aim | 200 in all (busy) | Met. None would [give up naming stalls](night-timers.md) |
| A callback behind a long reader | 30 | At most 30 (`Night.*`) | Met |
| `gracetree up` | 30 | 30 (busy) | Met, with no margin |
| `up --hosts 2` | A tenth of a core | [13.7%](idle-etcd.md), from 20.6 | **Missed** |

## The rest

| Asked for | State |
|---|---|
| DPDK's own RCU, hash and LPM tests | [They pass](dpdk-layer.md), unchanged |
| Several writers of a defer queue, ids that move between threads, and named lcores | `Dpdk.*` |
| Secondary processes | [Run under EAL's own secondary mode](dpdk-layer.md), with `gracetree status` |
| Symbols for the inlined C calls, stand-in `liburcu*.pc` files, and polling | Installed. Knot's own `configure` found the stand-ins. gdnsd asks no pkg-config, and took its flags from the environment |
| Models of lingering | `models/lingering.pml`. Nothing since has changed the tracker's protocol |
| The three bugs of qsbr and sections | Fixed. The reproducers of two passed again at 55334867; the third needs five cores, and was not run again |

## What stops each miss

| Miss | What stops it | What was tried |
|---|---|---|
| `rcu_retire` | A deleter may not run in its caller, so each object goes back to glibc from another core. A bare queue takes 120 to 200 for that, and a caller here also pays for a fence and a lock | Fewer fences, prefetching, longer rounds, several workers and a cheaper lock, all kept; reusing and reserving vectors |
| The night's reads | Climbing. A bare tree gets 92%, and even DPDK's flat scan missed 96 in those runs | Nine variants. The two that gain three points make frees later, and removing every fence gains under one |
| `up --hosts 2` | Three etcd members take 9.7% at the heartbeat that a takeover needs | Rarer polls, kept. Timer slack reaches 9.9% in all, but slowed changes by up to a fifth |
