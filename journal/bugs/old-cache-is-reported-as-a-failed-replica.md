# An old cache was reported as a failed replica

**Symptom.** A host rebooted with a cache that ended before the start of the log. It fetched a checkpoint and joined within 0.2 s, yet the root reported `replica-failed` for it.
The critical alert `GracetreeHostFault` counts those reports. An old cache is promised to cost only time.

**Cause.** The replay was an `attempt()`, whose failure stands as the replica's until another attempt ends. So it stood throughout the fetch, and the host still had the notice when it joined.

**Fix.** A failed replay is only logged. If the replica itself is at fault, the restore that follows fails too, and that is reported.

**Test.** `OldCaches.AreNoFailureOfTheReplica`.
