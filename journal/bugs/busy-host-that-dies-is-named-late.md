# A starved host that died was named late

**Found by** a tester of [the allowance for starvation](starved-coordinators-find-no-root.md), which brought it in.

**Symptom.** A host with a crowded core lost power, and was named after 5.1 s, though the coordinators were healthy.

**Cause.** What the host last said of its starvation lengthened its link's timeout, and then the wait before it is named.

**Fix.** A host's word counts for at most 200 ms.

**Test.** `tests/cases/members/busy-host-that-dies-is-named-late`, which failed before.

**Cost.** A badly starved host loses its link and is named as silent, as in 0.6.0.
