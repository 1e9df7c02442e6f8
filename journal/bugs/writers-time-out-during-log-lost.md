# During `log-lost`, a writer timed out and was not refused

**Found by** a tester.

**Symptom.** The root reports `log-lost`, and says that writers are refused. A writer on a host that follows the shorter log waits for its timeout, and gets `unknown`.

**Cause.** The root logs no records meanwhile, but tells no host. So the host sends the record, and can then no longer refuse it.

**Fix.** Heartbeats carry the loss down the tree, at once when it begins or ends, and a host refuses new records meanwhile.

A record that was sent before the host heard still ends as unknown, and so does one that its client resends. Withdrawing and refusing those could
be wrong: the lost end of the log may have held them, and the operator may build the next cluster from the replica that applied it.

**Test.** The case `writers-time-out-during-log-lost`, and the simulator's scenarios that fork a replica.

**Cost.** One byte in each heartbeat.
