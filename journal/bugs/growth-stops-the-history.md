# A lone coordinator's history stops when the cluster grows to three

**Found by** the independent check of 0.8.0's promises, in the play `growing`.

**Symptom.** Once two coordinators have been added, the first one answers no question about the past. The log is trimmed past its history, so after its next restart the history from before the growth is gone. No rule is lost.

**Cause.** The history's keeper and etcd's archive shared one callback for new batches. The keeper passed each batch on to an archive that was there first. In a growth the archive comes second, and it replaced the keeper.

**Fix.** The keeper has a callback of its own.

**Test.** The case of this name.

**Cost.** None.
