# A running server refused rules for room after the heap was raised

**Found by** a tester of clients and connectors.

**Symptom.** With 98 of 920 MiB in use, a local insertion worked, and a remote one got "no room" until the server was restarted.

**Cause.** A client's room came from its own copy of the cluster file, and the agent could only lower it.

**Fix.** The agent's heap counts, upward too.

**Test.** `tests/cases/remote/server-keeps-the-room-of-the-old-heap`, which failed before.

**Cost.** None.
