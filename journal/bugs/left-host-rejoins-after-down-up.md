# A host that had left joined again after a reboot

**Found by** A tester of the operator's commands.

**Symptom** After `down` and `up` the host was a member, with no `host join`.

**Cause** The leave was kept only in the domain.

**Fix** It is written to the folder before it is confirmed, and `host join` clears it.

**Test** `tests/cases/members/left-host-rejoins-after-down-up`.

**On the way** One test of handlers relied on the host's coming back by itself, and now asks it to join.

**Cost** The folder's `identity` has version 4, which 0.4.0 refuses.
