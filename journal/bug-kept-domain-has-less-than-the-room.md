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

**Cost** 24 MiB less room, or the part of that beyond the heap's 64th, until a domain from 0.3.0 is made anew.

Two other testers met it too: as a 16 MiB coordinator that took no load after the upgrade from 0.4.0, which this fixes, and as the part that is open.
