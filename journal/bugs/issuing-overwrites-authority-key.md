# Issuing overwrote the authority's key

**Found by** a tester of the operator's tools.

**Symptom.** With only `ca.key` in the folder, `init`, `renew` and `rotate` replaced it and reported success.

**Cause.** A missing `ca.crt` was taken for a missing authority.

**Fix.** No authority is founded beside a key, and only `init` and `up` found one in a `tls_directory`. The first certificate
is written before its key, as `ca.crt.first`, so an interrupted `init` is told from a lone key and is finished.

**Test.** `tests/cases/operator/issuing-overwrites-authority-key` and `Issuing.AFirstAuthorityThatWasCutShortIsFinished`.

**Cost.** None expected.
