# A dry run passed a load that had no room

**Found by** a tester of the classifier and its clients.

**Symptom.** Once a cluster had had a named table, `load --dry-run` passed a load in the last 2 MiB of the room, which was then refused.

**Cause.** The forecast left out the directory of tables, which the replicas count.

**Fix.** It counts the directory too.

**Test.** tests/cases/classifier/dry-run-passes-a-load-without-room.

**Cost.** None.
