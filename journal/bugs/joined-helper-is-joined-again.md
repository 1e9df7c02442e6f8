# A helper's thread was joined twice

**Found by** a tester of the clients and connectors.

**Symptom.** After the program had joined it, `exit` hung or crashed, or another thread was detached.

**Cause.** A released helper kept its thread's id.

**Fix.** Once the program has asked for the id, the thread forgets it as it ends, and the library neither joins nor detaches it.

**Test.** `tests/cases/api/joined-helper-is-joined-again`.

**Cost.** As on liburcu, a program that asks for the id and never joins keeps that stack.
