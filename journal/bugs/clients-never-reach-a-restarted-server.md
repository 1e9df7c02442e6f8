# Clients never reached a restarted server

**Symptom.** A command or a Python client whose first connection was refused failed at its timeout, though the server started a moment later.

**Cause.** gRPC advances a connection that it makes in the background only while some thread waits in it. The calls failed at once, and the clients slept between them.

**Fix.** The commands wait on the channel. The Python client opens a new one.

**Test.** `test_clients_reach_a_server_that_starts_after_them`, in `Remote.Failover`.
