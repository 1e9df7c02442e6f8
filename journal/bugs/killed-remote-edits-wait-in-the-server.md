# The edits of a killed or revoked remote client waited on in the server

- **Found by:** a developer, looking for the killed load's mistake elsewhere.
- **Symptom:** An edit that waited at a cap took effect when the cap lifted, as long after its client's death or revocation as that client's `--timeout` allowed.
- **Cause:** The agent drops the waiting requests of a connection that closes. The server's connection stayed open, and was shared between calls.
- **Fix:** Each call has a connection to itself, which is closed when the call is stopped (`ClientOptions::stop`). That covers edits, tables, sessions and settings.
- **Test:** tests/cases/remote/killed-remote-edits-wait-in-the-server.
- **Cost:** Calls that run at the same time no longer share a connection to the agent.
