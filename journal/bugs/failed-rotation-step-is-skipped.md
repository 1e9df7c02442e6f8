# A step of a rotation that failed at its end was skipped

**Found by** a tester of the operator's tools.

**Symptom.** The next run took step 3, and following it locked coordinators out of etcd.

**Cause.** The step was inferred from the files, so one that was done but never reported was passed over. And etcd followed a
`ca.crt` that its agent had refused.

**Fix.** `ca.step` names the step from before its work until its instructions are out. It is removed last and without a
flush, since a repeat is harmless. For etcd, see [its private copies](half-copied-certificate-stops-etcd.md).

**Test.** `tests/cases/operator/failed-rotation-step-is-skipped` and `Issuing.AStepThatWasNotAnnouncedIsRepeated`.

**Cost.** None expected.
