# Gated frees are refused when the queues run out (open)

**Found by** a tester of frees and the heap.

**Symptom.** With a cap of 1 MiB, the 2,707,458th small free behind a closed gate gets `over_limit`. Nothing is lost.

**Cause.** The pool of queues is sized from the cap, which gated frees may pass.

**Fix.** None. The manual now gives the bound.

**Test.** `tests/cases/host/gated-frees-refused-when-queues-run-out`, marked as open.

**On the way.** The pool lies before the heap, so a larger one needs a second array and a new version of the segment. That would
make every process of a host stop for the upgrade, for a fault that with the default cap takes about 80 million frees behind one
gate. It was not built.

**Cost.** None.
