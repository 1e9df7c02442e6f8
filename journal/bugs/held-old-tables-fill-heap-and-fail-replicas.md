# Old tables filled every heap while frees were held

**Found by** a tester of the rule table, and the suite that fills the room.

**Symptom.** Behind one silent host, a small policy was loaded nine times. Replacements far under the cap were then accepted, and no healthy member
could apply them until that host returned.

**Cause.** The table that a switch retires counts toward neither the cap nor the room. A load was built whenever the heap had the spans, and so took
what is set aside for the cap.

**Fix.** Each replica keeps, in its domain, the footprint of the tables that are not yet due to be freed. A stage that would not fit beside them, the
live table and the cap waits 10 s, and then refuses the load. A switch that is already in the log is never refused.

**Test.** `tests/cases/classifier/held-old-tables-fill-heap-and-fail-replicas`.

**On the way.** Counting them against the record's room made a tight room refuse loads that the heap had ample space for. It is this member's own
shortage, so its own heap decides.

**Cost.** While frees are held, loads are refused up to a quarter of the heap sooner.
