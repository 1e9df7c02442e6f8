# A host that slowed down had changes refused until it was named

**Found by** [A run on 500 machines](../fleet-on-500-machines.md#hosts-away), with `reclaim = "host"` and 50,000 changes a second.

**Symptom** For 0.6 s the fleet accepted a sixth of what was offered. Then it refused 6,337 changes within 0.2 s, until the root named a `slow-host` that had lost up to 62% of its time to other tenants.

**Cause** The pacer followed the slowest host that was not named, and naming takes about a second. A record may wait 0.5 s at its writer. The pacer's least window, about 0.4 s of small changes at this rate, usually covered the rest.
It did not if slow waves had already filled that window, if records were larger or more frequent, or if two hosts slowed together, since they are named one at a time.

The simulator and real processes both reproduce it, the latter with "too many requests are waiting". The 500 machines' logs hold no reasons, so that their refusals had this cause still rests on the times.

**Fix** [The pace follows the leading host while only a few trail](../pace-of-the-lead.md), which has the figures.

**Test** `ProtocolAway.HostsThatSlowDownOneAfterAnotherHoldBackNoWriter`, and the three tests after it.
