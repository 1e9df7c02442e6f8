# A restore was slow beside another cluster's checkpoints

**Open.** The audit's `overload-half-restored` gave up on 0d15ae1 with seed 68970. Its host had 15 s to serve, and took 14.4 s to restore 629 MB, which the coordinators had just done in 0.8 to 1.4 s from their own disks.
The breaches of `once` and `replicas` in that record come from the run being cut short under its stall.

**Likely cause.** A host restores from its copy as the copy arrives, and `DraftFile::write_at` keeps the copy to the disk's pace. `overload-new-disks` was writing checkpoints of 2 GB to the same disk.
The source was not a host that fetched in the background: both others had a third of the file at the end.

**Trial.** The same three runs and seed, again: it held, but took 53 s where it has taken 21. Sampling the fetching thread caught no wait for the disk, so the cause is not shown.
