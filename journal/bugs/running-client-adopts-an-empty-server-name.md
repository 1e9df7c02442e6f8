# A running client adopted an empty `server-name`

- **Found by:** a tester of the fixes, as a lead.
- **Symptom:** While its credentials were being copied over, a running command or Python client refused every change.
- **Cause:** Keys and certificates are checked before they are adopted, but any text passes for a name.
- **Fix:** A client keeps the name that it began with. The name holds the cluster's id, which a client's table and session belong to.
- **Test:** tests/cases/remote/running-client-adopts-an-empty-server-name.
- **Cost:** None.
