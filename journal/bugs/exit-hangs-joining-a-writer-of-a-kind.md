# An exit hung if it joined a writer of a kind, or waited for a child's barrier

**Found by** a tester of the fixes, before any release had them.

**Symptom.** The writer stayed at the cap, or the child in `barrier()`, for good.

**Cause.** [Handlers had stopped](kind-handlers-run-after-static-destructors.md), and neither wait counted as a deadlock.

**Fix.** A thread that is refused at the cap counts as blocked. So does one that waits for a child while some barrier of the domain waits. Once a deadlock is found, handlers run until the exiting thread wakes.

**Test.** `tests/cases/host/exit-hangs-joining-a-writer-of-a-kind`.

**Cost.** Such an exit takes 2 s more, and a handler may begin up to 0.1 ms after that wait has ended. A process that has changed its user cannot read its threads' system calls, so it waits 15 s unless it calls `barrier()`.

**Later.** 0.8.0 [deleted this detector](../closures-at-exit.md). The case now checks that closures run only for a barrier.
