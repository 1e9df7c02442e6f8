# A small log filled for a moment in a healthy cluster

**Open.** The audit's `cluster-torrent` failed on cec97b1 with seed 262177, beside other runs on the same disk.

**Symptom.** It offers 12 MB a second to a log of 24 MiB. With every member well, 205 records were refused as `kStoreFull`, all but one within 0.4 s, and one host's memory grew by 21 MB. Nothing was lost or wrong.

**Likely cause.** In 16 of the first 42 seconds some verdict took 250 to 440 ms, which points to the disk. Trimming waits for a checkpoint's flushes on the coordinators, and a few such stalls use up the log's two seconds.
The record does not show when checkpoints ended, so a slowdown from [writing them beside the applier](../frozen-checkpoints.md) is not ruled out.

**Next.** Log each checkpoint's times in that run, and compare with a3eb422 on a quiet disk.
