# `down --drop-replicas` on a healthy cluster did not let the coordinators' folders be put back

**Found by** a tester of the operator's tools, before any release had the fault.

**Symptom.** The operator ran that command, put the coordinators' folders back, and started. The host stood by its cache, and writers were refused.

**Cause.** The command marked only the folders of members whose replicas no root had confirmed.

**Fix.** It marks every host's folder. The mark lasts until the host next follows the log.

**Test.** `tests/cases/operator/drop-replicas-before-restore-leaves-log-lost`.

**Cost.** A log that is lost by accident between that command and the next start is not reported by a cache. The cache is set aside.
