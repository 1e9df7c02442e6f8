# A listing never ended while rules that share a number were replaced

**Found by** a tester of the rule table.

**Symptom.** With 50,000 rules on one number and 300 replacements a second, it ran past its timeout without end.

**Cause.** For each edit it read all the rules of that number again.

**Fix.** The replica also notes the matches of its last 1,024 edits, so a listing reads just those rules. Further behind, it reads a number
once in a round.

**Test.** `tests/cases/classifier/list-starves-on-shared-number`.

**Cost.** Seven stores for each edit, in the unused end of an existing region.
