# The fork hook did not return if callbacks waited for another helper that was always busy

**Found by** a tester of [the fix for the hook](fork-hook-starves-beside-busy-helpers.md). liburcu hangs here too.

**Symptom.** One helper was kept busy, and each callback of an older one handed it work and waited. `call_rcu_before_fork` had not returned after 6 s.

**Cause.** The hook always paused the newest helper first. The older then began a callback that waited for a paused helper.

**Fix.** After each failed try comes one that begins with the helper which was too slow. The order is the caller's own, so threads that fork together do not disturb each other, and nothing is allocated. An earlier attempt (92257ae4) was undone for those faults.

**Test.** `tests/cases/api/fork-hook-starves-if-a-callback-waits-for-a-busy-helper`.

**Cost.** Beside long callbacks the hook can take twice as long. A chain of three or more helpers, each always waiting for a newer one, can still starve it.
