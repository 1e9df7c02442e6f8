# Renewed certificates expired with their authority

**Found by** a tester of the operator's tools.

**Symptom.** Near the end of ten years `init` and `renew` succeeded, and every member still expired on the same day.

**Cause.** Nothing looked at the authority's date.

**Fix.** In its last 30 days, or after them, the authority's certificate is signed again with the same key and name, and the
command says to copy `ca.crt`. Old and new files fit in any mix.

**Test.** `tests/cases/operator/renewal-does-not-outlast-authority` and
`Issuing.AnExpiringAuthorityIsProlongedAndItsFilesFitInAnyOrder`.

**On the way.** Sending the operator to `rotate` was rejected: after the expiry its first step restarts etcd with expired
certificates.

**Cost.** Each etcd restarts in place once, for the new `ca.crt`.
