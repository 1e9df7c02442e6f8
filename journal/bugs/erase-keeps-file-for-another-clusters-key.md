# An erasure kept its cluster file for another cluster's key

**Found by** the long suite `careless-operator`, seed 169582. Release 0.4.0 does not have it.

**Symptom.** A second cluster file, with an id of its own, named a live cluster's folders. `down --erase` of it kept that file, and advised deleting it
together with the folder of certificates, which was the live cluster's.

**Cause.** An erasure keeps the file where `ca.key` may serve members elsewhere. It did not ask whose key that was.

**Fix.** Only the cluster's own authority counts, by the rule that already decides which certificates are erased.

**Test.** `Down.ErasingASecondClusterLeavesTheFirstWhoseFoldersItNames` now demands that the second file goes and the key stays.

**On the way.** Nothing failed.

**Cost.** None.
