# The recorded history reported accepted changes as missing from the log

**Found by** a run of CI on a crowded machine.

**Symptom.** `history/one-coordinator` once gave 1,132 violations, from the end of a full disk to a power loss. That run's files were not kept.

**Cause.** Two faults of the harness give this symptom. In both, the witness's record stops short while the log is whole.

- The run did not wait for the witness, which is the coordinator's replica. No verdict waits for that replica, and it gives way to other threads.
  A full disk stops it at a load, whose rollback image it cannot write. It tries again within 2 s, and after a power loss it has all that to replay.
- The file that filled the disk was removed without a flush. The power loss brought it back in 3 of 20 tries, and the disk then stayed full.

No loss was seen in the product, in over 50 power losses that followed a full disk.

**Fix.** A run ends with one last record, and fails unless the witness notes it within 90 s. The removal is flushed.
Unless hosts reclaim by themselves, a witness that is moved to a checkpoint now fails the run. Before, only the part before the gap was judged.

**Test.** With each write of the witness delayed by 5 ms after the power loss, the case gave 1,710 violations before the fix, and passes after it.
With a witness that is stopped for good, it still fails.

**Cost.** None.
