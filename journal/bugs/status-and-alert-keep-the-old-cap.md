# `status`, the metrics and the alert went by a cap that was no longer in force

**Found by** a tester of the operator's tools.

**Symptom.** After `settings set retired_limit_bytes`, writers were refused while `status` showed 5% of the cap in use.

**Cause.** They showed the cap with which the domain was made.

**Fix.** A member's domain is shown with the log's cap.

**Test.** `tests/cases/operator/status-and-alert-keep-the-old-cap`, which fails on 0.6.0.

**Cost.** None.
