# A burst of loads was turned away for want of a thread

**Found by** a tester of the clients: 10 of 161 rival loads and rollbacks.

**Symptom.** Loads are meant to take turns. The 65th at one host ended at once with "the agent has no thread for another load", often as unknown.

**Cause.** Each loader has a thread while it waits, and the agent has 64 for them.

**Fix.** Further loaders wait in line on the event loop. They are sent progress whenever the line moves, so only a line that stands still for a loader's
timeout ends its wait. Past 512, loaders wait to be accepted.

**Test.** `Loads.MoreRivalsThanTheAgentHasThreadsWaitInLine`.

**Cost.** A loader in line gets its thread up to 0.3 s after one is free. One with a large file is still refused if its timeout passes before it can send it.
