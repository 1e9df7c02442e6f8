# A replica that failed after a restart was not reported

**Found by** A tester of loads and recovery.

**Symptom** The host held every free, and the root gave no cause.

**Cause** The agent reported only once its new session had begun, which lies after the record that fails.

**Fix** The agent always reports, and the root heeds it if the ledger lists that incarnation. The same goes for refusing
a load.

**Test** `tests/cases/members/failing-replica-unreported-after-restart`.

**Cost** None expected.
