# A coordinator whose etcd cannot start kept every loaded file

**Found by** a tester of fixes.

**Symptom.** Once the fault has gone, its disk is too full to start etcd. 0.6.0 does the same.

**Cause.** It fetches each load, but collects files only once its own etcd has served.

**Fix.** Until then it collects the files that have arrived since its start, by the root's ledger, unless that is behind one that it has had. Older
files stay, since the disk may be of another history that is yet to be set aside.

**Test.** The case of this name, and `Store.SparesAnEarlierProcessesFilesWhenItCollectsOnlyNewOnes`.

**Cost.** None.
