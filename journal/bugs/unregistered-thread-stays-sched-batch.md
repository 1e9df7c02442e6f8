# An unregistered thread kept SCHED_BATCH

**Found by** a tester of the clients and connectors.

**Symptom.** A qsbr thread that had shared a core kept the policy for good.

**Cause.** Unregistering only made its processor idle.

**Fix.** It takes the processor offline, which gives the policy back.

**Test.** `tests/cases/api/unregistered-thread-stays-sched-batch`.

**Cost.** None expected.
