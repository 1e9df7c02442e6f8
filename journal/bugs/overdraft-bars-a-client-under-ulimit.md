# The overdraft barred a client under `ulimit -v`

**Found by** a tester of the [overdraft](change-waits-for-held-frees-near-the-room.md). No release has it.

**Symptom.** A host's default segment went from 13 GB in 0.6.0 to 28 GB, and a client with a limit of 16 GB could not map it.

**Cause.** The overdraft was as large as the heap, and the queues of frees grew with it. Only the agent's own limits are known when the domain is made.

**Fix.** Past 1 GiB the overdraft is a quarter of the heap, and the queues do not count it.

**Test.** The case `overdraft-bars-a-client-under-ulimit`, whose limit is 22 GB.

**Cost.** The segment still has 16.4 GB, so a limit of 16 GB must be raised.
