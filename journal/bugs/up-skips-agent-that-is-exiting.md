# `up` missed an agent that was on its way out

**Found by** a tester of the operator's tools.

**Symptom.** `kill PID; gracetree up` waited out its timeout and left the member down.

**Cause.** It looked once at who held each folder.

**Fix.** While it waits, it starts any member whose folder has become free.

**Test.** `tests/cases/operator/up-skips-agent-that-is-exiting`.

**Cost.** None expected.
