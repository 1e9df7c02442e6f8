# Racing regions were refused in an empty heap

**Found by** a tester of the host library's fixes, before any release had the fault.

**Symptom.** A third of concurrent calls failed in a heap that had once been full.

**Cause.** A rival bound its name first, so the room that had been made no longer reached.

**Fix.** A name is bound only once its room is there, and otherwise the caller makes more and tries again.

**Test.** `tests/cases/host/racing-regions-refused-on-empty-heap`.

**Cost.** None expected.
