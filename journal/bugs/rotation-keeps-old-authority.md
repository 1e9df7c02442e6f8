# A rotation could keep the old authority and drop the new

**Found by** a tester of the operator's tools.

**Symptom.** With the old `ca.key` put back from a safe, step 3 said that the new authority stood alone, and old certificates
stayed good.

**Cause.** Whichever authority fitted `ca.key` was taken for the new one.

**Fix.** Past step 1 nothing is signed unless the newest authority's key is there. The steps say which key to keep, and an
empty `ca.key` begins the rotation again.

**Test.** `tests/cases/operator/rotation-keeps-old-authority`, `Issuing.ARotationWaitsForTheNewAuthoritysKey` and
`Issuing.TheOldKeyIsRefusedAfterStepTwoAndALostOneIsReplaced`.

**Cost.** None expected.
