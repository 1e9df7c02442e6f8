# A handler that landed in `idle()` counted as a reader for good

**Found by** a tester of the host library's fixes.

**Symptom.** `readers()` never drained.

**Cause.** The mode is kept twice. Between the two stores a handler found the processor idle and waited at the door, while listers
still found it busy.

**Fix.** Admission reads the same word as the listers.

**Test.** `tests/cases/host/handler-in-idle-counts-as-reader-for-good`.

**Cost.** None expected.
