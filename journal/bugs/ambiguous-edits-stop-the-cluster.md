# Edits that were rejected as ambiguous stopped the cluster

**Found by** a tester of the clients. 0.4.0 has it too.

**Symptom.** 100,000 rules shared a number. A thousand edits that named only the number kept every replica busy for 45 s, and all writers got `unknown`.

**Cause.** To learn whether a number has one rule or several, the judge collected and sorted them all.

**Fix.** The search ends at the second rule. The verdicts are the same.

**Test.** `tests/cases/classifier/ambiguous-edits-stop-the-cluster`.

**Cost.** None.
