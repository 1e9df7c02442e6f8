# A small log filled for a moment in a healthy cluster

**Found by** the audit's `cluster-torrent`, with seeds 262177 and 68970. It offers 12 MB a second, and now and then a record of 8 MiB, to a log of 24 MiB.

**Symptom.** With every member well, hundreds of records were refused as `kStoreFull`, and a host's memory grew by up to 27 MB where `bounded` allows 18. Nothing was lost or wrong.

**Cause of the refusals.** Those seeds draw two large records within 0.15 to 0.6 s. Of the 22.5 MiB that records may use, they leave 6.5, or 0.57 s of the stream. So a correct system can pass both draws.
But checkpoints began at least 0.55 s apart, the way from one to a trim had four waits for a tick of 0.1 s, and no trim is committed between the pieces of a large batch. A record that came meanwhile was refused at once.

**Cause of the growth.** Each connection kept the room of its longest frame. And once glibc has freed one large block it serves the next from its heaps, where each copy of a record left a hole that stayed in memory.

**Fix.**

1. The pause between checkpoints ends once the log has grown by an eighth of its limit. By itself, in one run each, that cut the breaches of `verdicts` from 337 to 2.
2. Such growth also brings on the tick. The writer tells the other coordinators, each reports its copy at once, and past half the limit the root looks for a trim before every batch.
   The simulator runs that root. Its checkpoints still wait for ticks, since the rules for writing, logging and trimming are as before.
3. A record that finds the log full waits for a trim, until the log has been full for 0.5 s. After that, records are refused at once until the next trim.
4. A connection gives up a buffer of over 4 MiB, and an `Agent` has glibc map blocks of that size. `gracetree agent` keeps its threshold of 32 MiB, [for the applier's sake](../bulk-work-yields.md), and so its holes.

The last three were measured only together. These are all the runs, each on four cores of a machine with a load of 50 to 100:

| | Before them; one run of each seed | With them; two runs of each |
|---|---|---|
| Breaches of `verdicts` | 432, 115 | None |
| Breaches of `bounded` | 2, 2 | None |
| Hosts' memory | 62 to 135 MiB | 56 to 102 MiB |

**Cost.** The first refusal at a log that stays full comes 0.5 s later. Mapped blocks are faulted in anew: side by side, a large record typically took 0.55 to 0.65 s, against 0.45 to 0.5.
A host's memory still rises by 8 MiB for each large record in its cache of 48 MiB, and falls as that leaves.

**Test.** `Policy.PausesAfterACheckpointUnlessTheLogFillsMeanwhile`, `Checkpoints.TheFirstRecordThatFindsTheLogFullWaitsForOne` and `Links.DoNotKeepTheMemoryOfALongMessage`. Only the run covers the early ticks and the threshold.

**Wrong turns.** We blamed a stalling disk, but it failed again with no flush over 21 ms. Then we took the large records out of the run's stream, on the guess that such a log is simply full. That was less strict, and was reverted: the run is unchanged.

## What remains

With other clusters and 2 GB checkpoints on the same cores and disk, earlier runs had thousands of refusals that began with `kBusy`, and once a standby's memory grew by 65 MiB. Flushes took up to 0.56 s. That was not tried again.

A large record holds the log for about 0.3 s. We found no quadratic buffer and no small reads: links read 256 KiB at a time, and etcd's 64. Its batch is up to 17 writes to etcd, one after another, [so that the root keeps its seat](large-record-deposes-the-root.md).
By the count of page faults, six members' event loops make over 20 copies of it in all, and each archive five. Three came from a string that doubled for its last few bytes, and are gone; that gain was not timed. The rest would need runs that share their frame's bytes.

[Later work](../large-records.md) removed those writes and most copies, and found that a coordinator's low priority made trims late.

`tests/cases/members/small-log-fills-on-a-stalling-disk`, which is expected to fail, delays the flushes of checkpoints.

There each flush takes 0.6 s, and the log holds under 2 s of writes. By reading the code, a checkpoint needs three flushes in a row: its data, its name in the store of files, and its name on the shelf. The second coordinator begins its own three only afterwards.
So a trim comes at least 3.6 s after its checkpoint began, and since checkpoints do not overlap, the log would have to hold more than that. Flushing the two names together, and copying while the writer flushes, would leave 1.2 s for each checkpoint and up to 2.4 s of log, which still does not fit.
The case can pass only with one flush for a checkpoint, on two disks at once. That needs files whose names are on the disk ahead of time, which is a new stored format, and it was not built.
