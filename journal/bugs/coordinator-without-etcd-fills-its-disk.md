# A coordinator whose etcd cannot start kept every loaded file

**Found by** a tester of fixes.

**Symptom.** Once the fault has gone, its disk is too full to start etcd. 0.6.0 does the same.

**Cause.** It fetches each load, but collects files only once its own etcd has served.

**Fix.** Until then it collects the files that have arrived since its start, by the root's ledger, unless that is behind one that it has had. Older
files stay, since the disk may be of another history that is yet to be set aside.

**Test.** The case of this name, and `Store.SparesAnEarlierProcessesFilesWhenItCollectsOnlyNewOnes`.

**Cost.** None.

**The wait for the rejoin** is 15 s again, after a while at 60 s. No slow rejoin could be found: in 66 timed runs it took under 1.4 s with up to six
copies on five cores, and under 7 s with sixteen. The supervisor tries the port every 250 ms, and has no longer back-off on this path.
