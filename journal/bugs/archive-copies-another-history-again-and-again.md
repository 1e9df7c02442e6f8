# Coordinators handed an archive of another history back and forth

**Found by** CI, in which `loaded-files-deleted-while-the-log-is-lost` failed now and then.

**Symptom.** After the runbook's second try with outranked disks, the coordinators stayed `starting` for seconds or minutes, at "copying the log from
unreadable-archive". Each set its archive aside four times a second.

**Cause.** An empty archive copied from the first peer that had the first batch, and looked in those set aside only for the rest. That peer's archive
was of the outranked history, which shows only at the join with the log. By then the copy had been served to the next coordinator. It ended only
when all three happened to be empty at once.

**Fix.** From when an archive is set aside until it is filled, it prefers a source whose hashes lead to the batches in etcd: a peer that has the last
batch to have left etcd, or else an archive that was set aside. Other peers come last, since one that lags may still have a part that is needed.

**Test.** The case of this name.

**Cost.** While such an archive is refilled, each transfer takes a few more reads of etcd, and one more batch from the peer.
