# A server that had been paused made a dead caller's edit

- **Found by:** a tester of the fixes.
- **Symptom:** A writer was killed while its edit lay in a paused server's socket. When the server went on, the edit replaced a later change.
- **Cause:** gRPC passes on a message before it reads the connection's end behind it.
- **Fix:** `Call::require_wanted` also asks the kernel whether the client has closed. An edit whose caller's end has not reached the server's machine is still `unknown`, and may take effect.
- **Test:** tests/cases/remote/paused-server-makes-a-dead-callers-edit.
- **Cost:** Two system calls for each message.
- **Later:** A tester read that connections were known only by port, so another machine's could vouch for a dead client. They are now known by address too.
