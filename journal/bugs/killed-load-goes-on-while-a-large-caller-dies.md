# A killed load went on while its large caller died

**Found by** a tester of the clients.

**Symptom.** A program with 10 GB of its own got SIGKILL during a load. An edit was confirmed after `kill()` had returned, and the load then overwrote it.

**Cause.** The kernel frees a process's memory before it closes its sockets or wakes a pidfd.

**Fix.** The agent also takes a loader for gone once `/proc` shows SIGKILL pending for it.

**Test.** The case `classifier/killed-load-goes-on-while-a-large-caller-dies`.

**Cost.** The agent reads that file at each look at a loader. A loader that its `/proc` does not show, or that dies of another signal, still counts until it has ended.
