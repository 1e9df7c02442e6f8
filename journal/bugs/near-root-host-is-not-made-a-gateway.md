# `near_root` did nothing for a host that had joined

**Found by** A tester of the cluster.

**Symptom** After the key was set and the agent restarted, the site's gateways stayed as they were.

**Cause** `Seating::set_identity` seated a member again only if its site differed.

**Fix** It also does if `near_root` differs. A gateway's seat that falls empty still goes to the site's last member: the order of seats chooses who inherits handlers, so stored logs must keep it.

**Test** `tests/cases/members/near-root-host-is-not-made-a-gateway`.

**Cost** For the same reason, `near_root` must not be changed while members of 0.6.0 remain.
