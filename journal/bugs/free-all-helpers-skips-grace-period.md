# `free_all_cpu_call_rcu_data` waited for no grace period

**Found by** a tester of the clients and connectors.

**Symptom.** A teardown that is safe on liburcu freed under a reader.

**Cause.** The call only released the helpers.

**Fix.** It also waits for a grace period.

**Test.** `tests/cases/api/free-all-helpers-skips-grace-period`.

**Cost.** None expected.
