# Revoking as root revoked nothing

**Found by** a tester of the operator's tools.

**Symptom.** The command said "revoked", nothing was, and that member's agent could not start again.

**Cause.** The command made `revoked/` in the agent's folder itself, so root owned it. The agent swallowed the failed
reading.

**Fix.** Only the agent writes there, [on a request](revocation-through-idle-host-reaches-nobody.md). A folder that it
cannot read shows in its log and its status.

**Test.** `tests/cases/operator/revoke-as-root-does-nothing`.

**Cost.** None expected.
