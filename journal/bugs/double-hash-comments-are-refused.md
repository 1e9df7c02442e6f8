# A remark after `##` was refused as a failed cell

**Found by** a tester of the fix for narrow cells, which had caused it.

**Symptom.** A rule, a tab and `## 2024 audit` failed the load.

**Cause.** One space and a number after the marks counted as the next cell.

**Fix.** A cell ends at a tab, at the line's end, or at the several spaces that align a column.

**Test.** `tests/cases/classifier/double-hash-comments-are-refused`.

**Cost.** None.
