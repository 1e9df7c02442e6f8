# The fork hook does not return if callbacks wait for another helper that is always busy (open)

**Found by** a tester of [the fix for the hook](fork-hook-starves-beside-busy-helpers.md). 0.4.0 and liburcu hang here too.

**Symptom.** One helper is kept busy, and each callback of an older one hands it work and waits. `call_rcu_before_fork` has not returned after 6 s.

**Cause.** By reading: the hook holds back one helper at a time. While it waits for the busy one, the older begins a callback that then waits for a paused helper.

**Fix.** None yet. Holding all helpers back at once passed this, but starved beside callbacks that call `rcu_defer_barrier`.

**Test.** `tests/cases/api/fork-hook-starves-if-a-callback-waits-for-a-busy-helper`, which is expected to fail.

A second attempt (92257ae4) paused first, in the next try, each helper that it had found busy. That passed the case, and was undone, since a tester showed three
new hangs in programs that work without it. Threads that forked together kept reordering each other's helpers. The hook's patience doubled for each waiting
helper. And the hook allocated, which blocks for good in a program that locks its own `malloc` across `fork()`.
