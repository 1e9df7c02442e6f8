# A slow store got too much credit as a flood began

**Found by** `StarvedCoordinatorsSetTheRate`, once it also ran on the widest tree in three sites.

**Symptom** With a store that takes 2 MB/s, a verdict took 1.1 s in 2 of 21 simulated runs, of seven seeds and three shapes.

**Cause** A batch that just emptied the root's queue counted as no backlog, however long its commit took. The writers' credit then tripled, and their records waited 0.7 s at the root.

**Fix** There is no spare credit after a batch whose size made its commit slow: over half of `queue_time` and two small commits. The slowest verdict of the 21 is now 0.96 s, and 0.80 as the flood begins.

**Test** That test, which failed in three sites.

**Cost** Not measured by itself. No other overload test changed its outcome.
