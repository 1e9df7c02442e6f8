# `certificates revoke` took a host's name for a client's

**Found by** a tester of the fixes.

**Symptom.** A host and a client shared a name, and the cluster file lacked the host. The command revoked the client and exited with 0.

**Cause.** It looked for hosts in the file alone.

**Fix.** It also asks the root. A tester showed that the member which it goes through may be behind too.

**Test.** `tests/cases/operator/revoke-by-a-stale-file-spares-the-host`, which failed before.

**Cost.** With no root, revoking a client needs `--client`.
