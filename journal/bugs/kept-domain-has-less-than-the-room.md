# A domain that was kept through an upgrade held less than the room

**Found by** A tester of the rule table.

**Symptom** After an upgrade that kept the domains, a change within the room and the cap stopped replicas with "the heap is full".

**Cause** From 0.3.0, the old index is a region, which stays in the heap and was not counted. From 0.4.0, a coordinator took the region for barred handlers
at once, though only a new domain has 4 MiB beside its heap for that.

**Fix** A host's room leaves out the old index. A coordinator makes that region ahead of need only in a domain that has the room.

**Test** `tests/cases/classifier/kept-domain-has-less-than-the-room`.

**On the way** The room is the writer's, so a host whose domain was new could still overfill a kept one.
[That has its own fix](new-domain-outgrows-one-kept-from-0-3.md).

**Cost** 24 MiB less room, or the part of that beyond the heap's 64th, for changes through a host whose domain is from 0.3.0.

Two other testers met it too: as a 16 MiB coordinator that took no load after the upgrade from 0.4.0, and through a host with a new domain.
