# What the fixes of 0.7.0 cost

## Speed

Release 0.6.0 (3d2c0ce8) and 0731e4a3 ran `bench/scripts/hot-paths` in turn, three times each, on a virtual machine with 32 AMD EPYC cores. No run is left out.
The cores waited for the hypervisor 4.3, 1.5 and 10.3 s in the runs of 0.6.0, and 4.8, 10.2 and 14.1 s in the others. The durable job's times follow those waits,
so these runs neither show nor rule out a cost there of about a tenth.

| Path | Figure | 0.6.0 | 0731e4a3 |
|---|---|---|---|
| Durable job | p50 until in force, ms | 2.9, 2.2, 3.5 | 2.7, 3.9, 4.5 |
| | p99 | 8.3, 7.7, 11.4 | 9.3, 12.7, 14.3 |
| | M reads/s | 225, 235, 224 | 223, 219, 211 |
| qsbr | Offline and online, ns | 32.7, 33.6, 40.1 | 41.7, 36.6, 36.0 |
| | A section, ns | 2.5, 2.5, 3.0 | 2.8, 2.6, 2.5 |
| DPDK, in a plain loop beside that script | Quiescent state, ns | 1.28, 1.27, 1.44 | 1.35, 1.28, 1.25 |
| | Offline and online, ns | 12.5, 12.2, 15.0 | 13.7, 13.2, 15.0 |
| fw1_10k | M lookups/s beside edits | 35.5, 37.5, 22.2 | 22.4, 34.9, 22.8 |
| nested:10000 | The same | 3.7, 3.8, 3.1 | 3.5, 3.2, 3.7 |
| A million local edits | s | 0.89, 0.77, 0.87 | 0.83, 0.97, 0.81 |
| Remote | A round trip, ms | 1.02, 0.94, 1.03 | 1.11, 1.07, 1.10 |
| | A change of 100,000 edits, s | 0.27, 0.26, 0.28 | 0.29, 0.32, 0.34 |
| | A million lookups, s | 1.23, 1.21, 1.12 | 1.37, 1.24, 1.32 |
| Three coordinators | A waiting writer's p50, ms | 2.16, 1.98, 2.08 | 2.19, 2.01, 2.14 |
| | A flood, M changes/s | 1.29, 1.23, 1.27 | 1.21, 1.24, 1.20 |
| | 100 changes of 0.8 MB, s | 1.72, 1.81, 1.66 | 1.78, 1.72, 1.73 |

The later fixes to the room and to signal handlers were timed in the same way, at e87dd506. The waits were 0.9, 0.3 and 0.4 s, and 6.5, 0.2 and 0.9 s.
Both series show a cost of about a tenth in going offline and online, and in remote lookups.

| Path | Figure | 0.6.0 | e87dd506 |
|---|---|---|---|
| Durable job | p50 until in force, ms | 2.2, 2.2, 2.1 | 2.6, 2.1, 2.2 |
| | p99 | 4.9, 4.8, 6.0 | 7.7, 4.5, 5.6 |
| | M reads/s | 241, 241, 255 | 231, 280, 226 |
| qsbr | Offline and online, ns | 34.2, 34.9, 32.9 | 38.7, 37.1, 37.2 |
| `rcu_retire` | ns | 174, 148, 148 | 175, 130, 160 |
| A million local edits | s | 0.90, 0.77, 0.90 | 0.85, 0.92, 0.84 |
| Remote | A round trip, ms | 0.97, 0.91, 0.97 | 0.99, 0.92, 0.95 |
| | A load of a million rules, s | 0.70, 0.68, 0.68 | 0.76, 0.76, 0.72 |
| | A million lookups, s | 1.09, 1.06, 1.15 | 1.27, 1.24, 1.28 |

The frame parser, the lone log's large records and `down` were not timed.

A third series timed b4496c3f. The waits were 9.8, 1.8 and 6.1 s, and 7.1, 1.1 and 4.4 s. Lookups in the nested set were slower in every run, by about a sixth; the cause is not known.

| Path | Figure | 0.6.0 | b4496c3f |
|---|---|---|---|
| Durable job | p50 until in force, ms | 3.9, 2.4, 3.4 | 3.3, 2.2, 2.8 |
| | p99 | 10.7, 9.8, 10.5 | 10.6, 6.4, 8.2 |
| qsbr | Offline and online, ns | 33.1, 32.5, 32.8 | 37.7, 35.4, 35.9 |
| `rcu_retire` | ns | 123, 103, 190 | 180, 186, 196 |
| fw1_10k | M lookups/s | 39.6, 39.2, 37.1 | 25.5, 39.5, 23.8 |
| | `rte_acl` beside it | 7.3, 8.0, 6.4 | 5.7, 8.1, 2.7 |
| nested:10000 | M lookups/s | 4.6, 4.4, 4.4 | 3.3, 3.7, 3.7 |
| Local | A change of 100,000 edits, s | 0.15, 0.14, 0.16 | 0.17, 0.16, 0.19 |
| Remote | A million lookups, s | 1.29, 1.18, 1.36 | 1.34, 1.44, 1.52 |
| Three coordinators | A waiting writer's p50, ms | 2.06, 2.10, 2.46 | 2.03, 2.08, 2.81 |
| | A flood, M changes/s | 1.20, 1.21, 1.04 | 1.14, 1.14, 0.79 |
| | 100 changes of 0.8 MB, s | 1.84, 1.75, 2.00 | 1.80, 1.97, 2.70 |

A fourth series timed dc1477ca. The waits were 2.3, 2.4 and 7.5 s, and 18.1, 1.8 and 2.1 s. Beside edits, lookups in fw1_10k were slower in every run, by about two fifths, and those in the nested set by a fifth.
The cause is not known. `rcu_retire` was slower by about a third, and remote lookups by over a quarter.

| Path | Figure | 0.6.0 | dc1477ca |
|---|---|---|---|
| Durable job | p50 until in force, ms | 2.3, 2.5, 3.3 | 6.4, 2.5, 2.4 |
| | p99 | 8.4, 7.1, 14.9 | 22.3, 6.8, 8.5 |
| fw1_10k | M lookups/s | 40.0, 37.1, 40.1 | 38.6, 39.9, 39.4 |
| | The same, beside edits | 34.5, 36.6, 37.1 | 24.4, 20.6, 21.7 |
| nested:10000 | The same, beside edits | 3.8, 3.7, 3.7 | 2.8, 3.4, 2.8 |
| `rcu_retire` | ns | 101, 133, 162 | 190, 158, 193 |
| qsbr | A deferred free, ns | 113, 102, 104 | 108, 188, 179 |
| DPDK, in a plain loop | Offline and online, ns | 17.3, 20.3, 16.2 | 15.3, 20.0, 27.5 |
| | Start and check, ns | 40.2, 32.9, 27.5 | 35.4, 37.1, 54.7 |
| Remote | A million lookups, s | 1.08, 1.21, 0.98 | 1.51, 1.41, 1.33 |
| | A million edits, s | 1.93, 1.80, 1.53 | 2.23, 2.02, 2.11 |
| Three coordinators | A flood, M changes/s | 1.27, 1.22, 1.28 | 1.12, 1.20, 1.17 |
| | A load of 3 million rules, s | 1.82, 1.62, 1.78 | 2.04, 1.82, 1.78 |
| | A restart with those, s | 1.21, 0.96, 0.95 | 0.96, 1.28, 0.94 |

A fifth series timed 839ef197. The waits were 10.5, 3.6 and 8.9 s, and 37.3, 9.3 and 13.7 s. The durable job was slower in every pair, and these runs do not tell how much of that the waits explain.
Its reads were about an eighth fewer, and a round trip took a fifth to two fifths longer. This series has no figures for DPDK's calls.

| Path | Figure | 0.6.0 | 839ef197 |
|---|---|---|---|
| Durable job | p50 until in force, ms | 2.6, 2.4, 2.3 | 8.9, 4.3, 4.6 |
| | p99 | 7.9, 8.2, 6.8 | 82.8, 14.2, 41.4 |
| | M reads/s | 229, 247, 240 | 209, 219, 199 |
| fw1_10k | M lookups/s | 37.3, 38.8, 21.5 | 39.0, 39.5, 38.6 |
| | The same, beside edits | 24.4, 34.2, 30.3 | 20.4, 37.3, 36.3 |
| `rcu_retire` | ns | 186, 178, 224 | 179, 197, 215 |
| qsbr | A deferred free, ns | 163, 151, 209 | 115, 124, 139 |
| | Offline and online, ns | 33.3, 33.3, 33.1 | 35.5, 37.1, 35.5 |
| Local | A million edits, s | 0.94, 0.85, 1.13 | 1.23, 1.02, 1.16 |
| | A round trip, ms | 0.67, 0.60, 0.74 | 0.81, 0.83, 0.90 |
| Remote | A round trip, ms | 1.08, 1.01, 1.15 | 1.30, 1.33, 1.51 |
| | A million lookups, s | 1.50, 1.00, 1.49 | 1.66, 1.32, 1.59 |
| Three coordinators | A flood, M changes/s | 1.20, 1.37, 1.07 | 1.12, 1.22, 1.08 |

## Availability

- **A crashed host's reboot holds every free until a fence,** unless `machines_are_never_cloned` is set. The promise of 2 s gives way there to the first promise.
- A host whose cache is ahead of the log stops writers with `log-lost`. Two histories that the disks cannot rank, and an old write-ahead log whose end is in doubt, wait for the operator.
- If all three etcds are killed at once, a root returns in 0.7 to 1.1 s, where it took 0.4. A lone coordinator waits 30 s or more for a hung disk.
- With fewer than two working archives, writers stop at 160 MiB of log.
- Near the room, a change that needs a new span can be refused for one grace period. With over half of the room taken, a load, a rollback or a table's deletion waits up to 1 s for its frees.
- After an emergency change has borrowed from the cap, the last changes under a full cap may wait for frees.
- After a huge change of like rules, lookups use the index until the next plan. A table whose plan passes the limit on memory stays uncompiled.
- Before a remote load's switch, writers are held for up to two round trips to its client, of up to 1 s each. A client that is farther away needs a pause in the writes, also to delete a table.
- A server takes fewer than 1,000 calls under a hard limit of 10,160 open files.
- A host's segment has a quarter more address space, and a host may take memory beyond `heap_bytes` while frees are held.
- After all three coordinators restart, a host with no cache fetches a checkpoint only once etcd serves. A host that left while its disk hangs joins only once the disk answers.
- A static destructor that waits for closures without a barrier gets them after 2 to 15 s. Up to six of its sleeps may be cut short by `SIGURG`.
- A starved coordinator that dies is dropped or replaced up to 6 s later for each step. So is any member while the root is starved, and for 12 s after. A round trip over 250 ms adds twice the excess to that link's timeouts.
- A file's first window is 1 KiB, not 8, so a transfer takes three more round trips. Making or deleting a table through a server takes one more.
- A 0.6.0 client's load, rollback or deletion is refused beside other writers of that table.
- A full heap is reported 0.7 s later. At a cap of 8 MiB, 5,000 rules of 4 KiB took 8.4 s to expire, where they took 0.2 and passed the cap.
- Members of 0.6.0 and 0.7.0 do not talk to each other.
- A named domain's last close reads its chunks, which took up to 1.1 s with 3 GiB that were reserved and unused.
- A destructor that spins for closures while it counts gets them after up to 90 s.
- A client that has just flooded is refused while its host's replica is over 0.5 s late.
- DPDK's reader calls compare a thread's number. In one run on a busy machine, a quiescent state went from 1.07 to 1.21 ns. This was not timed in turn with 0.6.0.
- Checks of a DPDK variable that has had an id registered while online read every id's record.
- `down`, `host remove` and `segments --remove` take 2 s longer if a domain stays in use.
- After all three coordinators restart, healthy joins that need over 5 s waste their first tries. Turns double, so after five minutes of hung joins a healthy coordinator waited 121 s, where it had waited 61.
- A live loader is refused if two coordinators have its file and no report of its host gets through for 14 s.
- A remote watch that is too old ends only at its timeout if a listed server is away.
