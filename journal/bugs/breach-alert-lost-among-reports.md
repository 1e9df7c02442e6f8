# Crash reports pushed a breach out of its metric

**Found by** a tester of the operator's tools.

**Symptom.** With over 256 readers on the fenced host, `GracetreeBreach` did not fire.

**Cause.** The metric counted kinds in the root's ring of 256 reports.

**Fix.** The alerts use a counter, `gracetree_cluster_reports_total`, and a state, `gracetree_cluster_log_lost`. The ring
drops from its commonest kind, so `status` keeps the breach too.

**Test.** `tests/cases/operator/breach-alert-lost-among-reports` and `tests/observe/alerts.py`.

**Cost.** None expected.
