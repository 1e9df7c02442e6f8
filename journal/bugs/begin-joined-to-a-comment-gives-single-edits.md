# A `begin` that was joined to a comment let half a change through

**Found by** a tester of the fixes.

**Symptom.** `cat` joins a file that ends in `# ticket 4711`, with no line end, to one that starts with `begin`. The edits were made one by one, and `commit` was refused.

**Cause.** The `begin` is part of a comment, so the lines after it are a correct stream of single edits until `commit` comes. By then they had been sent.

**Fix.** After a comment that ends in `begin`, edits wait for the next keyword. At a `commit` they are refused as one change. Otherwise they are made as before, so no correct input gets another verdict.
A writer may itself be waiting for a verdict, so the wait ends once the input has paused for 2 s in all. Such input is exactly that of a correct live stream.

**Test.** `tests/cases/classifier/begin-joined-to-a-comment-gives-single-edits`, which failed before, and three tests of `ChangeStream`.

**Cost.** In a live stream, edits after a remark that ends in `begin` wait up to 2 s.
