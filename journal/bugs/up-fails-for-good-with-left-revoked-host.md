# Once a host had left and been revoked, every `up` waited its whole timeout and failed

**Found by** a tester of the operator's tools. It was never released.

**Symptom.** After `host leave`, `certificates revoke` and `down`, the host showed `leaving` for good, and `up` said that it could reach no
root.

**Cause.** With a new domain, a host that has left confirms that with the root, which answered a revoked host only if it was fenced.

**Fix.** A request to attach says whether the host is leaving. The root tells such a host that it has left, if the log has no member of that
name. A revoked host that is still a member gets no answer, and still needs a fence.

**Test.** `tests/cases/operator/up-fails-for-good-with-left-revoked-host`.

**On the way.** A shorter wait in `up` would have left the host `leaving`, and its replica kept at each `down`.

**Cost.** One more field in `Attach`, in the unreleased wire format.
