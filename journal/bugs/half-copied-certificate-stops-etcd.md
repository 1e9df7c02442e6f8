# A half-copied certificate stopped etcd

**Found by** a tester of the operator's tools.

**Symptom.** While coordinators had new certificates but old keys, a short network fault stopped all writes.

**Cause.** etcd read the operator's own files, and was restarted for any `ca.crt`, even one that the agent had refused.

**Fix.** etcd gets private copies, `etcd.ca.crt` and `etcd.pem`, of the reading that the agent uses. Certificate and key are
one file, replaced by one rename.

**Test.** `tests/cases/operator/half-copied-certificate-stops-etcd`.

**Cost.** A coordinator's folder now holds a copy of its key.
