# A server that had been paused made a dead caller's setting

- **Found by:** a tester of the fixes, as a lead.
- **Symptom:** Settings and changes of tables that lay in a paused server's socket were made after their callers were killed.
- **Cause:** Each handler had to remember to ask whether its caller had gone, and these did not.
- **Fix:** `Call::begin_change`, which such handlers call already, asks. `AddHosts` calls it before each request to the root.
- **Test:** tests/cases/remote/paused-server-makes-a-dead-callers-setting.
- **Cost:** Two system calls for each such request.
