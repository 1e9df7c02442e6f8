# A remote list failed if its reader paused

- **Found by:** a tester of the clients.
- **Symptom:** `rules list --server | less` ended with "keepalive watchdog timeout".
- **Cause:** A synchronous gRPC client reads its socket only while a thread waits in gRPC, so the answer to its ping lay unread.
- **Fix:** A thread reads the server's `Heartbeat` meanwhile. The server leaves it to TCP to give up a client.
- **Test:** tests/cases/remote/remote-list-fails-behind-a-slow-reader.
- **Cost:** One more thread at each end, during a list.
