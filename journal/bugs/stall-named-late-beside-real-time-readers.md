# Real-time readers delayed a report

**Found by** a tester of the tree and the read side.

**Symptom.** A stall was named after 2.7 s.

**Cause.** With no core idle, the kernel left the stall detector behind a real-time reader at each wakeup.

**Fix.** A busy real-time processor marks its core, and moves its own process's detector off marked cores. Each detector also does
so at every patrol.

**Test.** `tests/cases/host/stall-named-late-beside-real-time-readers`.

**On the way.** A detector in another process moves only itself, so one wakeup of its can still be late. Threads that only use
guards were [left out at first](stall-named-late-beside-real-time-guards.md).

**Cost.** A busy processor asks for its policy every 100 ms.
