# A section that a child inherited was never named, and cost 256 threads

**Found by** a tester of the host library, before any release had the fault.

**Symptom.** A qsbr thread forked while online and then blocked. The child's grace periods hung with no report. Deleters were named as stuck instead,
each on a thread of its own.

**Cause.** The [inherited section](fork-by-online-thread-deadlocks-in-allocator.md) has no place for the stall detector to find. Deleters waited
for it after they had been started.

**Fix.** The stall detector watches that section too. A closure is not started until no unplaced section is open.

**Test.** `tests/cases/api/forked-reader-stall-never-named`.

**Cost.** One load for each deleter.
