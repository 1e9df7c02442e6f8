# A restore was slow beside another cluster's checkpoints

**Symptom.** The audit's `overload-half-restored` gave up on 0d15ae1 with seed 68970. Its host had 15 s to serve, and took 14.4 s to restore 629 MB, which the coordinators had just done in 0.8 to 1.4 s from their own disks.
The breaches of `once` and `replicas` in that record come from the run being cut short under its stall.

**Cause.** A host restores from its copy as the copy arrives, and each chunk waited for the disk to take the one before, though a host's copy is only a cache. `overload-new-disks` was writing checkpoints of 2 GB to the same disk.

The record has no trace of the fetching thread, so the evidence is indirect. The median verdict rose from 13 ms to between 20 and 190 in each second of the restore, etcd warned of a slow disk, and the host's agent took 0.86 s to die of SIGKILL, where its predecessor took 0.02.
An earlier try to repeat it held, and sampling caught no wait for the disk.

**Fix.** A host that is being restored writes its copy to the page cache only. Afterwards it sends the copy to the disk in the same small steps, and flushes it. Coordinators, loads and fetches in the background keep to the disk's pace.

**Test.** `Checkpoints.AHostRestoresOneWithoutWaitingForItsDiskAndCachesItLater` stalls those writes. Without the fix the host is never restored.

**Cost.** The cache is ready later. The kernel may write a very large copy out at its own pace, which can delay the flushes of a coordinator on the same disk.
