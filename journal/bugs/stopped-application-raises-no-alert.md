# A stopped application counted as keeping house

**Found by** a tester of the operator's tools.

**Symptom.** With its one process stopped, no alert's condition held.

**Cause.** The metric counted live processes that have housekeepers.

**Fix.** A snapshot says how overdue the next roll call is, which any running housekeeper makes at least twice a second.
After 2 s the metric is 0, and `status` says so.

**Test.** `tests/cases/operator/stopped-application-raises-no-alert`.

**Cost.** None expected.
