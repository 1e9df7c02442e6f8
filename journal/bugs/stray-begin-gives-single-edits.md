# A misspelt `begin` with no `commit` let half a change through

**Found by** a reader of the journal.

**Symptom.** After `bgin`, the edits took effect one by one if the stream ended, or a `begin` came, before any `commit`.

**Cause.** The edits after an unreadable line were guessed to be changes of their own unless a `commit` followed.

**Fix.** The guess is gone. No edit between such a line and the next keyword is made.

**Test.** `tests/cases/classifier/stray-begin-gives-single-edits`, which fails on 0.6.0. Also `ChangeStream.AMisspeltBeginWithNoCommitLetsNoEditThrough`.

**Cost.** A heading with no `#` now refuses the single edits after it.
