# A checked build missed a region that another thread ended

**Found by** a tester of 0.7.0.

**Symptom.** A coroutine held an `<rcu>` region across `co_await`, and another worker resumed it. Its unlock ended that worker's own region, whose object was then freed. The checked build said nothing.

**Cause.** `unlock()` names no region, and to the second worker the calls were balanced. A `Processor` was never asked whose it was, either.

**Fix.** In a checked build the three standard locks are specialised for `rcu_domain`, and remember their thread. Calls by hand are stopped at an unlock with no region, or at a thread's end inside one.
A processor checks its thread in each read and at each end of a section, in C++ and C.

**Test.** `tests/cases/host/region-ended-by-another-thread`, in twelve ways.

**Still open.** A call by hand is not stopped at once, so the second worker's object is unprotected until its own unlock. The case is `unlock-by-hand-on-another-thread-is-stopped-late`.

**On the way.** A domain object for each thread would catch calls by hand at once. But the standard requires one object, and programs keep references to it.

**Cost.** None without `GRACETREE_CHECKED`. Calls by hand, and liburcu's calls, can still free early before they are stopped.
