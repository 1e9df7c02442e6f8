# A domain that was kept through an upgrade held less than the room

**Found by** A tester of the rule table.

**Symptom** After an upgrade that kept the domains, a change within the room and the cap stopped replicas with "the heap is full".

**Cause** From 0.3.0, the old index is a region, which stays in the heap and was not counted. From 0.4.0, a coordinator took the region for barred handlers
at once, though only a new domain has 4 MiB beside its heap for that.

**Fix** A host's room leaves out the old index. A coordinator makes that region ahead of need only in a domain that has the room.

**Test** `tests/cases/classifier/kept-domain-has-less-than-the-room`.

**On the way** Regions lie in the order of their making, so none can be given back. The room is the writer's. So a host whose domain is new can still
send a change that does not fit in another member's domain from 0.3.0, if the heap is under about 2 GiB and nearly full. **That part is open**, and
`tests/cases/classifier/new-domain-outgrows-one-kept-from-0-3` shows it. `gracetree down` and `up` on that member make its domain anew.
These ways to close it were weighed, and none was built:

| Way | Why not |
|---|---|
| Members tell the root their room, and writers take the least | A member that has yet to start the new release has told nothing, and must still apply what is accepted meanwhile |
| Every host of a cluster from 0.3.0 leaves out 24 MiB | It takes room for good from clusters whose domains are all new, over half of it in a heap of 64 MiB |
| The agent makes such a domain anew | The replica may be the last copy, which only a root can rule out |
| The heap takes the old index's spans back | It is the true fix. But every walk of the heap and the check of a copy end at the frontier, and the index is not aligned, so 2 MiB would still be lost |

**Cost** 24 MiB less room, or the part of that beyond the heap's 64th, until a domain from 0.3.0 is made anew.

Two other testers met it too: as a 16 MiB coordinator that took no load after the upgrade from 0.4.0, which this fixes, and as the part that is open.
