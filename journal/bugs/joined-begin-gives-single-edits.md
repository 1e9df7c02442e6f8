# A `begin` that was joined to the line before it let half a change through

**Found by** a tester of the fixes.

**Symptom.** After `delete 7begin`, as `cat` makes of a file with no last line end, the next change's edits were made one by one.

**Cause.** Any line that began with a verb was taken for an edit with a mistake.

**Fix.** An unreadable line that ends in `begin` is stray.

**Test.** `tests/cases/classifier/joined-begin-gives-single-edits`.

**Cost.** None.
