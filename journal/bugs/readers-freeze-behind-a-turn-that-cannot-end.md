# Readers slept behind a turn that could not end

**Found by** a tester of the host library, before any release had the fault.

**Symptom.** One reader of a shared core kept a section of another domain open. The core's other readers passed no safe point until it ended.

**Cause.** A reader cannot pause while its thread has another section open. It skipped the end of its turn, but still showed itself in the timetable,
so the sleepers put their timers off.

**Fix.** It hands the turn on, and runs on without one.

**Test.** `tests/cases/host/readers-freeze-behind-a-turn-that-cannot-end`.

**Cost.** Meanwhile the kernel shares the core between it and the reader whose turn it is, and may preempt either in a section.
