# `call_rcu_before_fork` starved beside callbacks that waited for another helper

**Found by** a tester of the host library, before any release had the fault.

**Symptom.** With four helpers whose callbacks called `rcu_defer_barrier`, the hook did not return, and callbacks nearly stopped.

**Cause.** [An earlier fix](fork-hook-starves-beside-busy-helpers.md) held back every helper at once, also the one that the callbacks needed.

**Fix.** The hook holds back only the helper that it is waiting for, and those that it has already paused.

**Test.** `tests/cases/api/fork-hook-starves-beside-callbacks-that-wait`.

**Cost.** The hook waits for busy helpers one after another, so its time grows with their number.
