# liburcu's inline names, such as `_rcu_read_lock`, were missing

**Found by** a tester of the one-host library, who built liburcu's own tests. 0.4.0 has it too.

**Symptom.** A program that defines `_LGPL_SOURCE` and uses those names did not build.

**Cause.** The headers did not define them.

**Fix.** With `_LGPL_SOURCE`, each flavour declares its read side under them too, and the pointer macros come from liburcu's package.

**Test.** `tests/cases/api/liburcu-inline-names-missing`.

**Cost.** None.
