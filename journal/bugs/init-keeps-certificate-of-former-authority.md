# `init` issued nothing for an added host whose name had a certificate of a former authority

**Found by** a tester of the operator's tools.

**Symptom.** The last host was removed, the authority was replaced, and a host of that name was added. `init` reported success, and the
agent stopped with "was not issued by ca.crt".

**Cause.** A certificate that no trusted authority had signed was taken for the operator's own.

**Fix.** One whose issuer bears this cluster's id is issued anew, where `ca.key` is.

**Test.** `tests/cases/operator/init-keeps-certificate-of-former-authority`.

**Cost.** None.
