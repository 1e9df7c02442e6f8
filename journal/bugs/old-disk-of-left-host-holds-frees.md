# A host that came back from a backup made while it had left held every free

**Found by** A tester of this release's fixes.

**Symptom** It showed `left`, and never released its earlier incarnation.

**Cause** The agent trusted the leave in its folder, and asked no root.

**Fix** With a new domain, a host that has left starts a session in the state `leaving`. That releases earlier
incarnations first, and admits no reader.

**Test** `tests/cases/members/old-disk-of-left-host-holds-frees`.

**Cost** After a reboot such a host shows `leaving` until it has reached a root.
