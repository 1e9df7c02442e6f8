# A static library gave a process two liburcus

**Found by** a tester of the clients and connectors.

**Symptom.** `rcu_barrier` missed a plugin's callbacks, and a grace period passed an online thread.

**Cause.** liburcu's calls were in the static library too, and each copy had its own helpers and its own `online`.

**Fix.** Only the shared library has them.

**Test.** `tests/cases/api/static-library-splits-urcu-state`.

**Cost.** None expected.
