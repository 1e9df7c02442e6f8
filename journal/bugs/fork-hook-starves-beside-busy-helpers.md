# `call_rcu_before_fork` starved beside busy helpers

**Found by** a tester of the host library, before any release had the fault.

**Symptom.** With 16 helpers that ran one long callback after another, it took over 20 s.

**Cause.** Since [it stopped blocking](fork-hook-deadlocks-with-defer-barrier.md), it polled each helper's lock, which was free for only 1 ms
between rounds. One miss gave up every pause.

**Fix.** The hook tells the helper that it is waiting for to begin no more work. Telling all at once
[was wrong](fork-hook-starves-beside-callbacks-that-wait.md).

**Test.** `tests/cases/api/fork-hook-starves-beside-busy-helpers`.

**Cost.** One load in each half of a round.
