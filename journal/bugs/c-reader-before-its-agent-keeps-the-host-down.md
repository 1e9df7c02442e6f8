# A C reader that started before its agent kept the host down

**Found by** a tester of the classifier.

**Symptom.** With `heap_bytes` over 4 GiB, the agent refused its domain as too small at every start.

**Cause.** `gracetree_open` always created the domain, with the default sizes, and C had no other call.

**Fix.** `gracetree_open` creates no domain with a member's generated name. `Domain::open` still does, since a program's own agent may call it. `gracetree_open_existing` serves those that are named by hand.

**Test.** `tests/cases/members/c-reader-before-its-agent-keeps-the-host-down`.

**Cost.** From C, no domain can be made in `/dev/shm` with a name such as `host0-5f3a09c1`.
