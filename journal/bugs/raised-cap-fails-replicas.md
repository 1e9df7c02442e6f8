# A cap that was raised over a nearly full table let a stall fill every heap

**Found by** A tester of the rule table.

**Symptom** After `retired_limit_bytes` was raised, a table could be past its room. While a reader then stalled, replacements filled the heap before they reached the cap,
and ended as unknown. The replicas went on when the stall ended.

**Cause** A replacement carries no room, and the root bounds it by the configured cap, not by what the table leaves of the heap.

**Fix** While its table is past the room, a writer declares more retired bytes, by the ratio of what is set aside for old versions to what is left of that.
So the root refuses writers when what is left is used. At least 1 MiB counts as left, so that rules can be deleted.

**Test** `tests/cases/classifier/raised-cap-fails-replicas`. A lowered heap, and a table that 0.4.0 filled, take the same path and were not run under a stall.

**Cost** Each change works out the room and loads one more shared word; this was not measured. Past the room, `status` shows the larger figure for retired bytes, and the largest change is smaller.
