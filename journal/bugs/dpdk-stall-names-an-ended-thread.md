# A DPDK id's stall report named a thread that had ended

**Found by** a reader of the code.

**Symptom.** The id had passed to a new thread, and the report gave the old one.

**Cause.** A thread was known by an address on its stack, which the new thread reused.

**Fix.** Each thread gets a number.

**Test.** `tests/cases/api/dpdk-stall-names-an-ended-thread`.

**Cost.** None.
