# A `begin` that is joined to a comment lets half a change through (open)

**Found by** a tester of the fixes.

**Symptom.** `cat` joins a file that ends in `# ticket 4711`, with no line end, to one that starts with `begin`. The edits are made one by one, and `commit` is refused.

**Cause.** The `begin` is part of a comment, so the lines after it are a correct stream of single edits until `commit` comes. By then they have been sent.

**Fix.** None yet. A comment that ends in `begin` could count as stray, but that is a guess about a user's remark. Holding every edit until the next keyword would end streaming.

**Test.** `tests/cases/classifier/begin-joined-to-a-comment-gives-single-edits`, which is expected to fail.

**Cost.** None.
