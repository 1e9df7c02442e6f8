# A revocation through a host with no links reached nobody

**Found by** a tester of the operator's tools.

**Symptom.** `certificates revoke` on a host that had left, or was itself revoked, said "revoked". No other member heard, and
the revoked host went on changing rules.

**Cause.** The command wrote a file into one folder and reported success. The agent passed it on only over links that were
up.

**Fix.** Revoking is a request to the agent, which asks every coordinator to store it. The command succeeds once most of them
have, and otherwise exits with 1 and names the rest. `host fence --revoke` does the same. A host with no link dials a
coordinator now and then, to hear of revocations.

**Test.** `tests/cases/operator/revocation-through-idle-host-reaches-nobody`,
`Certificates.ARevocationIsNotConfirmedByOneCoordinator` and `Links.AHostWithNoLinkStillHearsOfARevocation`.

**On the way.** Having the agent dial every member was rejected: a thousand handshakes would hold up its event loop.

**Cost.** With two coordinators down the command fails, though the revocation still spreads. A host that has left makes one
handshake every 20 s.
