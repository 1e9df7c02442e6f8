# After a load behind a silent host, an emergency rule was refused

**Found by** a tester of the fix for [deleted tables](deleted-tables-fill-the-heap-behind-a-stall.md). No release has it.

**Symptom.** A table of half the room was loaded again while frees were held. A rule that needed a new span was then refused, also with `--emergency`.

**Cause.** A load's two tables may take the whole room and 8 MiB more, which left nothing beside the held one.

**Fix.** An emergency may pass the room by half of the unused cap, up to 16 MiB. Later changes count for more against the cap, as after any excess.

**Test.** `tests/cases/classifier/reload-behind-a-silent-host-bars-emergencies`.

**Cost.** If much of the cap was used before and all the rest is used afterwards, the last changes may wait for frees.
