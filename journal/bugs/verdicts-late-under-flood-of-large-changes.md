# A flood of large changes made every verdict late

**Found by** A tester of overload.

**Symptom** Verdicts took up to 2.4 s on one host with no fault.

**Cause** Flow control counted bytes and records, so a change of 4,096 edits weighed far too little.

**Fix** A submission states its `steps`, and `RuleClient` gives its edits. The root's window also shrinks at once when
records become heavier. The longest wait was 0.70 s in one run.

**Test** `tests/cases/members/verdicts-late-under-flood-of-large-changes`.

**Cost** One byte for each run of records, in format 3. A client of this release that sends steps needs an agent of this
release.
