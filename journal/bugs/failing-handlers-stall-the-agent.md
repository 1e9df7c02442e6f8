# A large backlog of handlers that throw stalled their host's agent

**Found by** A tester of the cluster's members.

**Symptom** With 130,000 tickets whose handler throws at once, the host's plain changes waited up to 1.3 s for their verdicts, and the host was sometimes named silent.

**Cause** Each failure posted a task of its own to the event loop, and each retry took a lock and woke a thread. Heartbeats and batches waited behind them.

**Fix** Failures are collected, and the next tick takes them together. The retries that are due are queued under one lock. The slowest verdict then took 0.1 to 0.2 s.

**Test** `tests/cases/members/failing-handlers-stall-the-agent`. The old code fails it on busy cores; on quiet ones its stalls can stay under the bound of 1 s.

**On the way** A bound on the retries in a tick would have ended the promise of a try every second. A tick's work still grows with the backlog, which the cap bounds.

**Cost** A first failure is logged up to 0.1 s later.
