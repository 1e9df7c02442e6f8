# Large changes filled a coordinator's heap, and stopped the cluster

**Symptom.** With a heap of 128 MiB, one change of 60,000 edits in each of a few small tables left the coordinator unable to apply the log. Frees stopped for good.

**Cause.** Each compact table kept the block that had held its largest change's steps, which the room does not count.

**Fix.** A block of more than one span is retired once its steps are made. A compact table that finds the heap full waits for its own frees before it fails.

**Test.** `CompactReplica.KeepsNothingOfALargeChange`.
