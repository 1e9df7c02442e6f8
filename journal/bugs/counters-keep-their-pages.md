# Counters kept their memory after giving back their room

**Symptom.** After 115,000 counters had come and gone, a host of 32 cores held 66 MB that the room did not count. A full table in a heap of 256 MiB then left almost nothing for old versions.

**Cause.** Pages of counters were never freed.

**Fix.** A page is retired with its last counter, unless it gave the latest one. New counters go to the first page that has a free column, so later pages drain.

**Test.** `Counting.GivesBackItsMemoryWithItsRoom`.
