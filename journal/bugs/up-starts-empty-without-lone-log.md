# `up` started an empty log when the only coordinator's folder was missing

**Found by** a tester of the operator's tools.

**Symptom.** With that folder's disk not mounted, `up` succeeded. The host served no rules and deleted its cached checkpoint.

**Cause.** A lone coordinator with an empty folder cannot tell a lost disk from a first start.

**Fix.** `up` sees every folder, and refuses if a host's names the application, as it does from about a second after its first join. `gracetree agent` sees only its own, and still starts an empty log.

**Test.** `tests/cases/operator/up-starts-empty-without-lone-log`.

**Cost.** After that disk is really lost, `down --erase` must come before `up`.
