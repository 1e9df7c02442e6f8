# A load whose caller got SIGTERM erased a later edit

**Found by** a tester of the clients.

**Symptom.** A program with 8 GB of its own got SIGTERM during a load. An edit was confirmed after that, and the load then overwrote it.

**Cause.** The agent vouched for a loader whenever it saw no sign of death: a closed socket, a pidfd, or SIGKILL pending in `/proc`. Each of the last two was a patch
for one way of dying unseen. Finding nothing proves nothing.

**Fix.** The loader vouches for itself. The agent sends it the position of the log's last record, the loader sends that back, and the root switches only if no record
follows. The look at `/proc` is gone. The socket and the pidfd now only end a dead loader's turn sooner.

Under a stream of records the root must pause for the answer. It first times one confirmation without pausing, and then holds records for that round trip and 20 ms.
A loader that does not answer therefore causes no hold. Holds of fixed lengths, as before (0.3 s, doubled three times), would have stopped every writer for a paused loader.

**Test.** The case `classifier/terminated-load-overwrites-later-edit`, and `Loads.NoRecordIsSupersededThatTheLoaderHasNotOutlived`. The simulator's loaders now die
slowly, its oracle checks the promise in every run, and the planted bug `switches_when_the_hold_begins` must be caught.

**Cost.** A load whose caller is paused for 10 s, while records flow and the switch is due, is refused. It used to go through.
