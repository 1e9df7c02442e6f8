# A coordinator's edit was not ordered after a finished checkpoint's reads

**Found by** ThreadSanitizer, in a test of hosts that are away.

**Symptom.** Two coordinators reported a data race between `LeafEditor::put` and `FrozenLeaves::take`, and ended. No wrong checkpoint was seen.

**Cause.** The applier learnt from a weak pointer that the checkpoint's thread had let the frozen rules go. A failed `lock()` does not acquire.

**Fix.** The store holds a reference of its own, and drops it once it is the last. That acquires.

**Test.** `CompactReplica.IsEditedOnlyAfterTheReadsOfASnapshotThatWasLetGo`, under ThreadSanitizer.

**Cost.** The frozen pages' index stays until the next edit.
