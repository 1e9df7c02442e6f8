# A unit test of `down` hung now and then

**Found by** a parallel run of the unit tests.

**Symptom.** `Down.RemovesEveryReplicaOfAClusterThatIsTakingWrites` never ended in 5 of 97 runs on four crowded cores.

**Cause.** The test, not `down`. Its writer called the blocking `synchronize`. If the agents stopped after the record was accepted and before it was in force,
that call waited for their return, as it should: a client's timeout covers only the verdict. The test then joined the writer for ever.

**Fix.** The writer makes the same requests, one after another, with a callback, and stops waiting when the test ends.

**Test.** The same one, with the same assertion.

**Cost.** None.
