# Moving a DPDK variable used up its places

**Found by** a tester of the fixes, before any release had them.

**Symptom.** The program ended after about 60 moves with an id online.

**Cause.** The place that such an id left behind was never given up.

**Fix.** It is given up like that of an offline id.

**Test.** `tests/cases/api/dpdk-moves-use-up-the-places`.

**Cost.** Each earlier address keeps its handle until it is initialised again.
