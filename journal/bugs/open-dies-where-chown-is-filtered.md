# A service that may not call `fchown` was killed as it opened a domain

**Found by** a tester of the host library, before any release had the fault.

**Symptom.** Under a seccomp filter like systemd's `~@privileged`, `Domain::open` ended with SIGSYS.

**Cause.** Making the witness always called `fchown`.

**Fix.** It is called only if the owner or the group would change, and
[never under a filter](open-of-group-domain-dies-where-chown-is-filtered.md).

**Test.** `tests/cases/host/open-dies-where-chown-is-filtered`.

**Cost.** None.
