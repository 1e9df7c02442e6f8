# A restarted agent gave writers the room of its own heap

**Found by** a tester of the cluster.

**Symptom.** While heaps differed, changes that were sent before the agent reached a root were accepted past the smallest room. The smaller members could not apply them, and every free stopped.

**Cause.** `claim_domain` wrote the file's heap over the smallest heap that the domain knew.

**Fix.** A start may only lower that word. Only the ledger raises it.

**Test.** `tests/cases/members/restarted-agent-forgets-the-smallest-heap`, which fails on 0.6.0.

**Cost.** None.
