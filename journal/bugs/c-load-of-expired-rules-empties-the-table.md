# C's load emptied the table for a file of expired rules

**Found by** a tester of the classifier and its clients.

**Symptom.** `gracetree_rules_load` took a file whose rules had all expired, which the command refuses.

**Cause.** It had its own test, for a file with no line.

**Fix.** It uses the check that the other clients use.

**Test.** tests/cases/classifier/c-load-of-expired-rules-empties-the-table.

**Cost.** None.
