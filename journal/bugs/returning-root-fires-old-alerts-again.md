# A coordinator that became the root again fired its old alerts

**Found by** a tester of the operator's tools.

**Symptom.** `gracetree_cluster_reports_total` read 1, 0 and 1 as the seat moved away and back, which `increase()` takes for a new report.

**Cause.** The counts outlived the seat.

**Fix.** A coordinator clears them once it follows another root. If it regains the seat with no root between, they stay, since a report may not have been scraped yet.

**Test.** The case of this name, which failed before.

**Cost.** None.
