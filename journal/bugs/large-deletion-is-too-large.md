# An idle cluster refused a large deletion as too large

**Found by** a tester of the fix for [deletions past the cap](deletions-take-a-stalled-host-past-its-cap.md). No release has it.

**Symptom.** With a cap that is no whole number of MiB, a change whose deletions reached it was refused for good.

**Cause.** What deletions count for was limited to the cap rounded up.

**Fix.** It is limited to the cap itself.

**Test.** `tests/cases/classifier/large-deletion-is-too-large`.

**Cost.** None.
