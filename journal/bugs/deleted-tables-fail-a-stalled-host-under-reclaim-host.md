# Deleted tables failed a stalled host's replica

**Found by** a tester.

**Symptom.** Under `reclaim = "host"`, tables of one rule were made and deleted beside a stalled reader. Its host reported `replica-failed`, and left its own writers without a verdict. An earlier tester saw the same report for a moment with mixed sizes in small heaps, which a later try did not repeat.

**Cause.** Spans that wait for one host's grace period are not in the log's figures. A replica that needed them had to wait, and the agent took the wait for a failure.

**Fix.** A full heap is a wait while the host is behind its own readers, and for 0.7 s otherwise. Such a host acts as at its cap: it keeps its table, refuses its own writers and goes on relaying. Counting a deleted table against the cap was rejected, since one table may be larger than the cap.

**Test.** The case `deleted-tables-fail-a-stalled-host-under-reclaim-host`.

**Cost.** A heap that stays full is reported 0.7 s later. The stalled host still gets no change until its reader moves.
