# Tests took a host's join for the proof that its last life had ended

**Symptom.** `LostHistory.AHostAdmitsNoReaderWhileItsGateIsAheadOfTheLog` failed once in CI, at the assertion of its own premise: that the replica had freed past the older log's end.

**Cause.** The test was wrong. A host now joins after 5 s, even if it is still reading `/proc/locks`, and frees stay held until that ends. The machine was crowded, so nothing was freed in the life that the test cached.
The product was right throughout, and admitted no reader. A delay of 7 s put into the proof gave the same failure.

**Fix.** `Rig::joins` waits for that first look to end, as a join once did, and the test waits for the frees that it needs. No check changed. With the delay, it and the other tests of hosts' caches pass.
