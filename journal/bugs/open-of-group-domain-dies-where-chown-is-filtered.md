# A service that may not call `fchown` was killed as it opened a group's domain

**Found by** a tester of the host library, before any release had the fault.

**Symptom.** Under a seccomp filter like systemd's `~@privileged`, `Domain::open` ended with SIGSYS after a `chgrp` of the segment, or if the witness
was missing and the opener was not the segment's owner.

**Cause.** A new witness had to be given the segment's owner or group.

**Fix.** Under any filter the library calls no `fchown`. The owner then makes a witness without access for the group, and another user makes none.

**Test.** `tests/cases/host/open-of-group-domain-dies-where-chown-is-filtered`.

**On the way.** A process cannot ask which calls its filter allows.

**Cost.** In those two cases, also under a filter that would allow the call, the witness does not follow the other users. Removing it, and opening the
domain as its owner with no filter or with the segment's group, makes a shared one.
