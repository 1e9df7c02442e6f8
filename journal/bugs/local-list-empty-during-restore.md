# `rules list --local` printed an empty table during a restore

**Found by** a tester of the operator's tools.

**Symptom.** It gave no rules as "revision 1", with exit 0, where that revision had 600,000.

**Cause.** A restore with no room for two tables first switches to an empty one, which kept the old revision.

**Fix.** That table has revision 0, and a listing that finds no rules while the host restores fails with the reason. A table that is still
whole is listed.

**Test.** `tests/cases/classifier/local-list-empty-during-restore`.

**Cost.** None expected.
