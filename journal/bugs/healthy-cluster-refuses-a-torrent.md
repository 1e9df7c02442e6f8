# A healthy cluster refused 12 MB a second on crowded cores

**Found by** The audit's `cluster-torrent`, with seeds 396148, 262177 and 68970.

**Symptom** Hundreds of records got `kBusy`. Nothing was lost or wrong.

**Cause** The records show two.

1. With 396148, two records of 8 MiB came within 0.5 s, and held the log for 573 and 514 ms.
2. With the other seeds, three clusters on one machine slowed in the same 5 s, to a commit every 50 to 200 ms. The records do not say whether the disk or the cores did that.
   Batches stayed too small for the load, and one large record began the refusals or prolonged them.

**Fix** [A large record costs a third of what it did, and the root commits behind it](../large-records.md). The second cause is only eased.

**Runs** These are all the whole runs, each on three cores of a busy machine, some beside spinning programs. A number is the breaches of `verdicts`. In the first five rows both versions ran at once.

| Seed | Spinners | a752c022 | After |
|---|---|---|---|
| 396148 | 0 | 3,652, and `no-starvation` | 3,777, and `no-starvation` |
| 262177 | 3 | 3,663, `no-starvation` and `bounded` | Held |
| 396148 | 3 | 5,378, `no-starvation` and `bounded` | 1,838, and `bounded` |
| 68970 | 3 | 1,843, and `no-starvation` | Held |
| 396148 | 0 | 564, and `bounded` | Held |
| 396148 | 0 | 1,091 | Held, before the changes to flow control and pages |
| 396148 | 6 | 13,254 | 2,207, and `bounded`, likewise |
| Each of the three | 3 | | Held, on 52500aa6 |

## What remains

- In the first row both clusters had commits of 0.4 to 1.8 s in the same 3 s, and etcd lost its quorum, while no reader waited over 0.04 s. That points to the disk, which was not being watched.
- In the third row both refused at 40.5 s, when a probe's flushes took 0.10 to 0.14 s. Batches grow by a quarter with each commit, which is too slow when commits suddenly take that long.
- There a host's memory also grew by 18.5 MB, where 18 are allowed. That seed has few large records in the first half of the weighing and six in the second, and each in the cache took pages of its own. [That is fixed](huge-batches-swell-a-hosts-cache.md).
- With two spinners on each core, most short trials still had refusals.

**Test** `tests/cases/members/healthy-cluster-refuses-a-torrent`, which is expected to fail, shows the refusals when flushes suddenly take 0.1 s.

Batches now [grow at once, and stay large](slow-store-shrinks-batches.md), and the simulator carries that load through sudden commits of 0.12 s. The case still fails: its flushes
make commits of 0.3 s, in which 3.6 MB arrive, and a batch holds 2 MiB.

Batches of 4 MiB, with credit sized for commits of up to 0.4 s, still refused over 9,000 of the case's 24,000 records in each of three runs on a busy machine.
One run without them refused 13,900. They were not kept.

Overlapping commits and the simpler wait in the agent did not help either. One run with both refused 13,392 records.

etcd flushes its database as well as its log, and commits wait for both, so a trace showed commits of 0.3 to 0.8 s. A record waits for up to two of them, which leaves no time to queue. These tries were each one to three runs on a busy machine.

| Try | Refused of 24,000 | The slowest verdict |
|---|---|---|
| None | 12,500 | Over 1.6 s |
| etcd flushes its database only once a second, or after 64 writes | 12,400 | |
| Batches of 8 MiB, and credit for commits of 0.6 s | 8,000 | 2.3 s |
| Both | 4,100 | 2.1 s |

Larger batches took up to 1 s to commit, so they refuse fewer records only by making verdicts later. None was kept.
