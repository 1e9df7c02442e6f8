# A reboot while a sole coordinator's machine is paused needs a fence (open)

**Found by** The author of the fix for [a suspended coordinator](suspended-coordinator-takes-reboot-for-clone.md).

**Symptom** With `machines_are_never_cloned`, the root logs that there is a clone, and frees are held until a fence.

**Cause** The paused machine's clocks stood still, so it seems to have heard the old incarnation after the new one booted.

**Fix** None that is safe. Take instead a coordinator that never paused, a clone that booted 4 s ago, and an original whose agent has just died under
running readers. The messages and the steady clocks are the same. Only the wall clock may differ, and a step forward by a time server removes that difference.
So whatever releases the reboot also frees under those readers. That takes a false word on clones, but it is a case which the root catches today.

Other hosts' clocks could show the pause, as standbys' do. That needs a new exchange on the links, and does nothing for a cluster of one host.

**Test** `tests/cases/members/paused-sole-coordinator-takes-reboot-for-clone`, which is expected to fail.

**Cost** None.
