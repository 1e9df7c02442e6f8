# A revoked client wrote through a host with a failing or old disk

**Symptom.** If a host could not store a revocation, its server went on taking that client's changes. So did, for a moment, one whose host came back with an old disk.

**Cause.** The server knew only the revocations in the host's folder, and checked them before it waited for the host to join.

**Fix.** It also asks the agent, each second and after each such wait.

**Test.** `test_a_revocation_needs_no_disk_on_the_servers_host`, in `Remote.Rights`.
