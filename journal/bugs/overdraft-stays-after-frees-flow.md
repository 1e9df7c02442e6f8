# The overdraft stays in use after frees flow

**Found by** a tester of the [overdraft](change-waits-for-held-frees-near-the-room.md).

**Symptom.** Long after a stall, the segment of a heap of 128 MiB takes 167 MiB. `status` says "128.0 MiB of 128.0 MiB".

**Cause.** No more of the overdraft is taken once frees flow, but rules that lie there keep their spans until they are replaced, loaded anew or packed. The reported use stops at the capacity.

**Fix.** Once frees flow, a thread of the agent's [moves rules and indexes together](../capacity.md) whenever the spans in use pass the heap. Empty spans then go back to the system.

**Test.** The case `overdraft-stays-after-frees-flow`, and `Capacity.HolesOfOneSizeServeAnother`.

**Cost.** None.
