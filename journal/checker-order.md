# How the checker orders events

**Problem.** The promise is about order: no section that began before a retirement is open at its free. The checker
needs that order from up to 16,384 threads, any of which can be paused or killed between two instructions, with no
false alarm, no dropped record and bounded memory. The options below were weighed by argument; only the last was built.

| Option | Why not |
|---|---|
| Timestamps, merged by time | Sound only with a fence around each clock read, and a reader's fence would hide the very bug we look for (a missing fence on idle exit). A merge also needs a low-water mark from every stream, so one paused thread stops the checker |
| One ring, with slots claimed by `fetch_add` | A producer paused between the claim and its write leaves a gap. The checker waits at it, readers' rings fill, and a 3 s pause of a writer becomes a 3 s stall of every reader: the checker would cause the stall reports it is meant to judge |
| Poison on free | Sees only use after free, and only when the read lands after the poison. It misses a skipped reader that held nothing |
| A log whose slots are filled by one compare-and-swap; readers only load its length | Chosen |

**What made memory bounded.** The first plan kept history back to the oldest open section, so a 10 s stall kept 10 s
of events and a dead reader kept them for ever. That is not needed. If a section's end is still missing on a lap that
began at time T, the section was open at T. So it can be judged as of T, and a version freed before T that turns up in
its reads is a violation by that fact alone. History is one lap long.

**What a kill leaves in doubt.** A free and its report cannot be atomic. Reporting before the commit can double a
report, and reporting after it can lose one. Excusing any mismatch in a run with kills would have made the count
worthless. The first version allowed either error, once for each freeing thread of a killed process; with 256 such
threads that could hide 256 lost frees. The tracker reports before it commits, so now a missing report is always a
lost free, and a double is excused only for the very block that a killed thread reported last.

**A wrong guess.** It seemed that a free always follows its writer's report of what it retired. It does not: a grace
period can be over before `replace` returns. The ledger takes the earliest open replacement of that rule as the
retirement's start, which can only be too early, and corrects it when the writer reports.
