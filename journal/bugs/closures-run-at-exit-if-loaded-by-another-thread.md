# Deleters ran beside static destructors if another thread had loaded the library

**Found by** a tester of the host library.

**Symptom.** After `main` returned, 280 deleters ran beside the destructor of an object that was made after the first retirement.

**Cause.** The first thread's sentinel, which closes the gate before any static destructor, was made only by the library's constructor.

**Fix.** That thread also makes it when it first defers a closure.

**Test.** `tests/cases/api/closures-run-at-exit-if-loaded-by-another-thread`.

**On the way.** Only a thread can make its own sentinel. If the first neither loaded the library nor deferred anything, the gate closes as it does
for an `exit` on another thread.

**Cost.** None expected.
