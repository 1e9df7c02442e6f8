# A fork by a registered thread deadlocked in a custom allocator

**Found by** a tester of the fixes to the liburcu layer.

**Symptom.** `fork()` never returned in the child, if the program's `malloc` had fork handlers of its own.

**Cause.** An earlier fix made a new domain in the library's fork handler, which runs before the allocator's has unlocked.

**Fix.** That part of the fix was undone.

**Test.** `tests/cases/api/fork-by-registered-thread-allocates`.

**On the way.** A thread that forks inside a section, or online, still gets its domain in the handler, as in 0.4.0. See
[leads.md](../leads.md).

**Cost.** None expected.
