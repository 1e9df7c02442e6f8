# A section inside `malloc` overflowed the stack

**Found by** a tester of the clients and connectors.

**Symptom.** The first `rcu_read_lock` allocated, which locked again.

**Cause.** A thread had no way to read while it was making its processor.

**Fix.** Such a section counts in a word that every grace period also waits for. See [default-domain-threads.md](../default-domain-threads.md).

**Test.** `tests/cases/api/bp-lock-in-malloc-overflows-stack`.

**Cost.** None expected.
