# With heaps of different sizes, a load was accepted past a host that had no room

**Found by** a tester.

**Symptom.** While heaps were being raised and frees were held, a third load was confirmed. The host with the old heap could not build it, and applied nothing more.

**Cause.** Each host asked whether the load fitted beside the held tables in its own heap. The large hosts were ready at once, and the root switched without the one that waited.

**Fix.** Every host asks that of the smallest heap in the log.

**Test.** The case `load-passes-a-healthy-host-that-waits-for-room`.

**Cost.** None.
