# After a move to wholly new cores, late threads took their pinned starter's core

**Found by** a tester of [the fix for late threads](late-threads-use-cores-that-were-left.md), before any release had the fault.

**Symptom.** After `taskset -a -p` to cores that the process never had, a pinned thread deferred the first closure. All closures then ran on its core.

**Cause.** The rule only took cores away from those noted at `open`. With none left, a new thread inherited its starter's.

**Fix.** With none left, it takes the cores that the process now uses.

**Test.** `tests/cases/host/late-threads-take-a-pinned-readers-core`.

**On the way.** Nothing failed.

**Cost.** None.
