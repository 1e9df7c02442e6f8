# A bp thread hung in a handler as it ended

**Found by** a tester of the clients and connectors.

**Symptom.** The handler allocated a processor inside the `free` of the last one.

**Cause.** The key's destructor ran with signals unblocked.

**Fix.** A thread that has used liburcu's calls blocks its signals there.

**Test.** `tests/cases/api/bp-thread-hangs-in-handler-at-exit`.

**Cost.** None expected.
