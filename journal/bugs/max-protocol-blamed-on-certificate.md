# A system's `MaxProtocol = TLSv1.2` was blamed on the certificate

**Cause.** An agent shakes hands with itself as it starts, and put any failure down to the certificate.

**Fix.** The limit is read from OpenSSL's settings first, and named. It is not overridden, since it is the system's policy.

**Test.** `tests/cases/operator/max-protocol-blamed-on-certificate`.
