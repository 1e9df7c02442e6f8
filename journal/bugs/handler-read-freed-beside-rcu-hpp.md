# A handler's section was unprotected inside `rcu.hpp`'s lock

**Found by** a tester of the clients and connectors.

**Symptom.** About 500 of 20,000 signal handlers saw their object freed under `rcu_read_lock`.

**Cause.** Only liburcu's calls marked the thread. A handler that landed inside an unmarked call took its section for a nested one.

**Fix.** There is one mark, which every call of the default domain sets. See [default-domain-threads.md](../default-domain-threads.md).

**Test.** `tests/cases/api/handler-read-freed-beside-rcu-hpp`.

**Cost.** Two stores of a byte in each lock and unlock of `rcu.hpp`, and one more load in liburcu's. Programs must be compiled again.
