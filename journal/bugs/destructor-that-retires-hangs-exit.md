# A static destructor that retired past the cap took a second for each object

**Found by** a tester of the fixes, before any release had them.

**Symptom.** An exit that retired 2,000 objects of 1 MiB was killed after 15 s.

**Cause.** Each call past the cap waited for deleters, and [none begins during exit](closures-run-beside-destructors.md).

**Fix.** During exit such a call does not wait.

**Test.** `tests/cases/api/destructor-that-retires-hangs-exit`.

**Cost.** During exit nothing slows a thread that goes on retiring.
