# Asking for the revision took a place in the domain

**Found by** a tester of [the fix](revision-lacks-killed-writers-change.md) that caused it, as two finds.

**Symptom.** In a domain sized for its threads, a restarted writer was refused a processor in 3 of 16 starts, since a reader that polled
`Table::revision()` had its place. In a full domain the revision lacked a paused writer's change in 25 of 150 pauses, and took 11 ms.

**Cause.** `totals()` made a processor, so as to look at a stopped writer's slot inside a section.

**Fix.** It looks without one. What it reads from the root, the index or the version is used only if that block is then still in place, and the
lane and the phase are unchanged. It writes nothing.

**Test.** The cases `classifier/revision-takes-the-restarted-writers-place` and `classifier/revision-stale-and-slow-in-a-full-domain`.

**On the way.** The library's own places cannot hold a section, and the caller need not be in one. The lane has no room for the slot's address.

**Cost.** None.
