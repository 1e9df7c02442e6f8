# A cap that is raised over a nearly full table lets a stall fill every heap (open)

**Found by** A tester of the rule table.

**Symptom** After `retired_limit_bytes` is raised, a table can be past its room. While a reader then stalls, replacements fill the heap before they reach the cap,
and end as unknown. The replicas go on when the stall ends.

**Cause** A replacement carries no room, and the root bounds it by the configured cap, not by what the table leaves of the heap.

**Fix** None has been tried. A writer could declare more retired bytes, in proportion, while its table is past the room.

**Test** `tests/cases/classifier/raised-cap-fails-replicas`, which is expected to fail.

**Cost** None.
