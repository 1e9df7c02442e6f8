# Four kinds of liburcu program did not build

**Found by** a tester of the clients and connectors.

**Symptom.** `rcu_dereference` of a cast, bp's pointer calls, the names from before 0.11 and the `_sym` functions were missing.

**Cause.** The headers had only the usual forms.

**Fix.** They have these too. `rcu_dereference` reads any value, except under `_LGPL_SOURCE`, as in liburcu, and under ThreadSanitizer,
which must see an atomic load.

**Test.** `tests/cases/api/liburcu-names-missing-from-headers`.

**On the way.** liburcu's private names, such as `_rcu_read_lock`, are still not given.

**Cost.** None expected.
