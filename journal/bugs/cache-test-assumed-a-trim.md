# A test of the host's cache assumed a trim that it had not waited for

**Found by** CI, once, on a quiet machine.

**Symptom.** `HostCaches.KeepTheCheckpointThatALaggingHostRestoredAndDoNotRenewItAtOnce` found no checkpoint in the emptied host's folder. That host's
replica, which the test blocks, was stuck at the load's switch.

**Cause.** The set-up stopped the cluster soon after the checkpoint was logged, and on a quick machine before the root had trimmed the log to it. An
empty host then replays the whole log, as it should, and holds back the trim while it does. The product was right. With the first trim delayed by 3 s,
the test failed at the same line.

**Fix.** The set-up waits until no coordinator has the loaded file, which only that trim allows. Other tests of that file assumed too much as well:

- `AHostAdmitsNoReaderWhileItsGateIsAheadOfTheLog` wrote enough for a new checkpoint, and had to stop the cluster before the host cached it. It failed
  with a pause of 3 s there. It now writes too little for one.
- Several took a count of files as a sign that a record was cached. They now wait for the record.
- `ADiscardThatFailsIsTriedAgain` took a file that was cached again for the old one of that name. That was only read in the code.
- `OneThatEndsBeforeTheLogStartsIsGivenUp` lowered the log's limit in the file, which a cluster that has run does not follow. So no trim was certain.

**Test.** The test that CI failed now passes with the same delay of the trim.

**Cost.** None.
