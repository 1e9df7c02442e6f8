# A running agent adopted an expired certificate

**Found by** a tester of the operator's tools.

**Symptom.** It was refused at its next links, and held every free.

**Cause.** New files were checked whatever the date.

**Fix.** Files that are not valid now never replace ones that are.

**Test.** `tests/cases/operator/running-agent-adopts-expired-certificate` and
`Issuing.AnExpiredCertificateDoesNotReplaceAValidOne`.

**Cost.** None expected.
