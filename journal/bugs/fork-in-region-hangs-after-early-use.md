# `fork()` in a region hung after an early use

**Found by** a tester of the clients and connectors.

**Symptom.** The child waited for a lock that a later fork handler would have freed.

**Cause.** A use before the library's constructors registered the two handlers in the wrong order.

**Fix.** The default domain registers the topology's handler before its own.

**Test.** `tests/cases/api/fork-in-region-hangs-after-early-use`.

**Cost.** None expected.
