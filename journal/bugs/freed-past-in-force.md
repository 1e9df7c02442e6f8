# A member's status showed more freed than in force

**Found by** A reader of the agent's code.

**Symptom** A host that had replayed its cache, and had no later batch yet, showed `freed` above `in_force`, which was 0.

**Cause** The replay frees by the cached batches, and only delivered batches raised `in_force`. Nothing was freed or reported early: the
replay frees only once the cluster has confirmed the cache's history, and only through what those committed batches call complete.
Clients ignore the progress of a host that has not joined, so only the status and metrics showed it.

**Fix** What is freed counts as in force, and what is in force as accepted.

**Test** `HostCaches.WhatAReplayHasFreedIsShownAsInForce`.

**On the way** `in_force` could pass `accepted` too, on a replica with a backlog, since news of frees overtakes waiting batches.

**Cost** None.
