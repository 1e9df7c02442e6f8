# One span in its grace period took a sixteenth of the room away

**Found by** a tester of the fix for [deleted tables](deleted-tables-fill-the-heap-behind-a-stall.md). No release has it.

**Symptom.** With no fault and 15 MiB of room left, a stream inserted a rule, deleted it, and was refused a rule of another size.

**Cause.** The whole sixteenth was kept for emergencies as soon as anything was held.

**Fix.** No more is kept than is held.

**Test.** `tests/cases/classifier/healthy-stream-is-refused-with-room-left`.

**Cost.** None.
