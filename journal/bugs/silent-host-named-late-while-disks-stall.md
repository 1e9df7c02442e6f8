# A dead host was not named while the coordinators' disks stalled

**Found by** `HostFault.CostsOnlyTime/Wipe`, which failed now and then beside heavy builds. Stalling its disk for 3.5 s gave the same failure.

**Symptom** The root stayed, and yet no `silent-host` report came until the stall had ended.

**Cause** A root names nobody until the store has confirmed it, since it may have been replaced. A store that waits for its disk confirms nothing.

**Fix** After 0.3 s more, a standby's answer is enough for the report, and a sole coordinator needs none. Fences, standings and loads still wait for the store.

**Test** `tests/cases/members/silent-host-named-late-while-disks-stall`, and `ProtocolSlowStore.NamesADeadHostInTime`.

**Cost** A root that has been replaced, and whose standby does not know that either, may make a false report.

**The same test's other failures** In one, the wipe itself took 3.4 s longer than planned, and the runner counted the refusals of that time as outside faults.
It now goes by when a fault really ended (`JudgingTheSchedule`). In another, a replica's thread was runnable in its section for over 1 s, so the report of its stall was true.
