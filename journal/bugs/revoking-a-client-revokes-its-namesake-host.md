# Revoking a client that had a host's name revoked the host

**Found by** a tester, by reading.

**Symptom.** The host was cut off, and the client's key still worked.

**Cause.** The command preferred the member.

**Fix.** A name that is both is refused unless `--member` or `--client` says which.

**Test.** `tests/cases/operator/revoking-a-client-revokes-its-namesake-host`, which fails on 0.6.0.

**Cost.** None.
