# A coordinator whose etcd cannot start keeps every loaded file (open)

**Found by** a tester of fixes.

**Symptom.** Once the fault has gone, its disk is too full to start etcd. 0.6.0 does the same.

**Cause.** It fetches each load, but collects files only once its own etcd has served.

**Fix.** None has been tried. It could fetch no file until then.

**Test.** The case of this name, which is expected to fail.

**Cost.** None.
