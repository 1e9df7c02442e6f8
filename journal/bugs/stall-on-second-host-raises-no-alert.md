# A stall on any but the exporter's own host raised no alert

**Found by** a tester of the operator's tools.

**Symptom.** Under `up --hosts 2`, a reader on host1 held every free, and no series of `gracetree metrics` fired an alert. Nor did a blocked
handler.

**Cause.** The exporter shows one member's domain, and left the root's `stall` and `nesting` reports out.

**Fix.** `cluster_reports_total` has those kinds. `GracetreeClusterStall` fires on the first, and `GracetreeHostFault` on the second.

**Test.** `tests/cases/operator/stall-on-second-host-raises-no-alert`, and `tests/observe/alerts_test.yml`.

**Cost.** With an exporter on each host, a stall fires both that host's alert and the cluster's.
