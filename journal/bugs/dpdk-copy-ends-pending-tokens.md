# A copy of a DPDK variable ended its pending tokens

**Found by** a tester of the fixes, before any release had them.

**Symptom.** After a fork or a move, a token was over under an online reader.

**Cause.** The copy's domain began past every earlier token.

**Fix.** Each id records its last report, and an earlier token waits for those records.

**Test.** `tests/cases/api/dpdk-copy-ends-pending-tokens`.

**Cost.** One store in each report.
