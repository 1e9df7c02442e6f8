# A spreadsheet's `##` was still a comment in some rows

**Found by** a tester of the fixes.

**Symptom.** A rule was dropped after `##`, or after `####` and another failed cell. A host lost a port that was its last cell.

**Cause.** The check wanted three marks, and data after them.

**Fix.** Two marks are enough. They are a failed cell if data and a tab come before them, or a tab and another cell after them.

**Test.** `tests/cases/classifier/error-cell-before-a-word-drops-the-rule` puts `##` in every cell.

**Cost.** None.
