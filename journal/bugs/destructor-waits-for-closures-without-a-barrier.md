# A static destructor that waits for closures without a barrier hangs (open, if it polls)

**Found by** the author of [the fix that causes it](closures-run-beside-destructors.md).

**Symptom.** A pool's destructor waits until its deleters have run, and never returns. After 2 s a line on standard error names the cure, which is to call `barrier()` or `rcu_barrier()` there.

**Cause.** No closure began during exit without a barrier.

**Fix.** After 2 s of exit, closures and handlers run one at a time while all of the program's threads are in futex waits with no time limit. That covers condition variables, futures, latches and joins.

A loop that polls still hangs. `while (out != 0) sleep()` and `while (now() < end) sleep()` make the same system calls, with the same registers and stack, and a closure that ran in the second could use a destroyed object. Holding the exiting thread meanwhile does not bring those objects back. Running the pending closures before the first destructor would run them after `main`'s own objects have gone.

**Test.** `tests/cases/host/destructor-blocks-until-its-closures-run`, and for the loop `destructor-waits-for-closures-without-a-barrier`, marked as open.

**Cost.** A wait with no limit that only a signal or another process would end also lets closures run.
