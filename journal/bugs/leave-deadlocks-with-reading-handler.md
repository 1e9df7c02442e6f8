# A leave never ended if a handler read the domain

**Found by** A tester of membership.

**Symptom** The host could neither leave nor join, and the handler ran nowhere.

**Cause** The leave closed the domain first, and then waited for a handler that waited at the closed door.

**Fix** A leave first takes no more records, starts no more handlers, and waits for those that run. Only then does it
close the domain and count the readers. Queued handlers pass to another host.

**Test** `tests/cases/members/leave-deadlocks-with-reading-handler`.

**On the way** Making the handlers' threads exempt would not help a handler that waits for another thread's section.

**Cost** A leave that waits for a handler is forgotten if the agent restarts after the command has given up.
