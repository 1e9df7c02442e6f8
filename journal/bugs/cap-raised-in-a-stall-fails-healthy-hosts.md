# Raising the cap during a stall filled every healthy host's heap

**Found by** a tester.

**Symptom.** A table nearly filled its room, a host was silent, and writers were refused. After the cap was raised, changes were accepted that no host could apply while the stall lasted.

**Cause.** Past the room, new changes [count for more](raised-cap-fails-replicas.md). Those already held were counted as they were, so up to twice what the table leaves can be retired.

**Fix.** The excess is less than the cap, and goes into the [overdraft](change-waits-for-held-frees-near-the-room.md).

**Test.** The case `cap-raised-in-a-stall-fails-healthy-hosts`.

**Cost.** That much memory beyond `heap_bytes`, until frees flow.
