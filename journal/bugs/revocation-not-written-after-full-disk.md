# A revocation that met a full disk was never written

**Found by** a tester of the operator's tools.

**Symptom.** After room was made there was still no file, so a restart forgot the revocation.

**Cause.** It counted as known before the write, and nothing tried again.

**Fix.** Unwritten revocations are kept in a set, which each sweep writes. `status` shows the failure meanwhile.

**Test.** `tests/cases/operator/revocation-not-written-after-full-disk`.

**Cost.** None expected.
