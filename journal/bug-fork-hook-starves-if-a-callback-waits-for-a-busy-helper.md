# The fork hook does not return if callbacks wait for another helper that is always busy

**Found by** a tester of [the fix for the hook](bug-fork-hook-starves-beside-busy-helpers.md). 0.4.0 and liburcu hang here too.

**Symptom.** One helper is kept busy, and each callback of an older one hands it work and waits. `call_rcu_before_fork` has not returned after 6 s.

**Cause.** By reading: the hook holds back one helper at a time. While it waits for the busy one, the older begins a callback that then waits for a paused helper.

**Fix.** A helper that was found busy is paused first in the next try, so the order comes to put each helper before those that it waits for. The hook's
patience doubles only when a helper is found busy again, since many may have to move to the front.

**Test.** `tests/cases/api/fork-hook-starves-if-a-callback-waits-for-a-busy-helper`, with one waiting helper, with twelve, and with a chain of three.

**On the way.** Holding all helpers back at once passed this, but starved beside callbacks that call `rcu_defer_barrier`.

**Cost.** The hook allocates once a helper has been busy for 20 ms.
