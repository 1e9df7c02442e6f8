# Gated frees are refused when the queues run out (open)

**Found by** a tester of frees and the heap.

**Symptom.** With a cap of 1 MiB, the 2,707,458th small free behind a closed gate gets `over_limit`. Nothing is lost.

**Cause.** The pool of queues is sized from the cap, which gated frees may pass.

**Fix.** None. The manual gives the bound.

**Test.** `tests/cases/host/gated-frees-refused-when-queues-run-out`, marked as open.

**On the way.** An accepted free is a record of 64 bytes, and the smallest block has 16. So a pool that cannot run out before the heap is four
times the heap's size. Each way to one brings a fault that more users would meet than this one, which with the default cap takes about 80 million
frees behind one gate. None was built.

| Way | Why not |
|---|---|
| Size the pool from the heap, in a version 4 | No program of 0.4.0 could open a domain that this release had made. A default segment grows from 11 to 24 GB of address space, past the `ulimit -v` that the manual asks for |
| Record a larger cap, from which 0.4.0 derives the same layout, and keep the real one elsewhere | The same address space, and writers of 0.4.0 would not keep the cap |
| Take more queues from the heap, or past the file's end | Processes of 0.4.0 would not see them. Their barriers would return early, and their sweeps would overtake single retirements |

Within version 3 no fix is possible: the pool's place and size follow from the header, and every process of 0.4.0 finds pending frees only there.

**Cost.** None.
