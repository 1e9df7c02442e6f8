# A static destructor that waits for closures without a barrier hangs (open)

**Found by** the author of [the fix that causes it](closures-run-beside-destructors.md).

**Symptom.** A pool's destructor polls until its deleters have run, and never returns. After 2 s a line on standard error names the cure, which is to call `barrier()` or `rcu_barrier()` there.

**Cause.** No closure begins during exit without a barrier.

**Fix.** None that keeps closures away from destroyed objects. Such a destructor makes the same system calls as one that is merely slow. Running the pending closures before the first destructor would run them after `main`'s own objects have gone.

**Test.** `tests/cases/host/destructor-waits-for-closures-without-a-barrier`, marked as open.

**Cost.** None.
