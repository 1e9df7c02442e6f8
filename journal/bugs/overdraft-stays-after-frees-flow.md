# The overdraft stays in use after frees flow (open)

**Found by** a tester of the [overdraft](change-waits-for-held-frees-near-the-room.md).

**Symptom.** Long after a stall, the segment of a heap of 128 MiB takes 167 MiB. `status` says "128.0 MiB of 128.0 MiB".

**Cause.** No more of the overdraft is taken once frees flow, but rules that lie there keep their spans until they are replaced, loaded anew or packed. The reported use stops at the capacity.

**Fix.** None. A host would have to pack its tables once the held frees have run, and three things are in the way. An idle replica gets no call after those frees.
Packing takes every free block for a moment, so it could have a load refused on a host that is healthy. And it moves only rules, though an index or a root may lie in the overdraft too.

**Test.** The case `overdraft-stays-after-frees-flow` is expected to fail.

**Cost.** None.
