# A backlog of failing handlers held up every other kind

**Found by** A tester of the cluster's clients.

**Symptom** Behind 6,000 handlers that failed after 20 ms, one of a healthy kind ran after 29 s.

**Cause** All kinds, and all retries, shared one queue.

**Fix** Each kind has a queue, and the threads take them in turn.

**Test** `tests/cases/members/failing-handlers-delay-other-kinds`.

**Cost** None expected.
