# Operation 260 erased a rule

**Found by** a tester of the clients and connectors.

**Symptom.** `gracetree_rules_change` applied an operation that the header does not have.

**Cause.** A cast kept its low byte.

**Fix.** Both C interfaces take only the numbers that the header names.

**Test.** `tests/cases/classifier/c-rules-bad-operation-erases-rule`.

**Cost.** None expected.
