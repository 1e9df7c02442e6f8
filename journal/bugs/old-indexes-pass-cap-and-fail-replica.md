# Old indexes filled the heap behind a stalled reader

**Found by** a tester of the rule table.

**Symptom.** A host held 243 MiB retired against a cap of 64, and its replica failed.

**Cause.** Renewed indexes and compiled forms are retired through the open gate, which the cap never refuses, and no writer declares them.

**Fix.** Neither is made again while the last one waits for its grace period, or for the gate of the frees before it. Growth goes on, since
what it leaves is in proportion to the insertions. A replica that runs short drops its compiled form.

**Test.** `tests/cases/classifier/old-indexes-pass-cap-and-fail-replica`, and `Room.OldIndexesDoNotPileUpWhileFreesAreHeld`.

**Cost.** While frees are held, lookups in a table whose matches keep changing get slower.
