# `up` missed an agent that was on its way out

**Found by** a tester of the operator's tools.

**Symptom.** `kill PID; gracetree up` waited out its timeout and left the member down.

**Cause.** It looked once at who held each folder.

**Fix.** While it waits, it starts any member whose folder has become free.

**Test.** `tests/cases/operator/up-skips-agent-that-is-exiting`.

**Cost.** None expected.

## Again, once a root handed over before it stopped

**Found by** the same case, which began to fail now and then.

**Cause.** While a stopping root hands over, its agent still answers. It went on calling itself the root or a standby, so `up` and the health checks took it for ready just before it ended.

**Fix.** Such an agent has the state `stopping`, which `up` waits out and the health checks count as not ready.
