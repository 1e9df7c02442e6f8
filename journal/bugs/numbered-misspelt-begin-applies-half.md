# A misspelt `begin` with a number let half a change through

**Found by** a tester of the fix for a misspelt `begin`, which had caused it.

**Symptom.** After `begn 17`, the edits of a change took effect one by one.

**Cause.** Any word with a number after it was taken for a misspelt edit.

**Fix.** The word must also begin as one of the three verbs does. Any other line is stray, which is safe whatever was meant.

**Test.** `tests/cases/classifier/numbered-misspelt-begin-applies-half`.

**Cost.** Verdicts after an edit whose first letter is wrong wait for the next keyword.
