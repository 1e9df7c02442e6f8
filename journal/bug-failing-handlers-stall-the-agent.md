# A large backlog of handlers that throw stalls their host's agent (open)

**Found by** A tester of the cluster's members.

**Symptom** With 130,000 tickets whose handler throws at once, the host's plain changes waited up to 1.3 s for their verdicts, and the host was sometimes named silent.

**Cause** The event loop queues every ticket that is due in one tick, and each failure posts a task of its own to that loop.

**Fix** None has been tried. A bound on each kind's retries in a tick should do, and would retry a large backlog less often than every second.

**Test** None. In five more runs of the tester's script the slowest verdict took 0.3 to 0.8 s, which is within the bound.

**Cost** None.
