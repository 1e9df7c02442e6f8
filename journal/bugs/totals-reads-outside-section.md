# `Table::totals()` could follow a word of a freed index

**Found by** a reader of the code.

**Symptom.** None was seen. With a journal that a test has set up, the call crashes.

**Cause.** `totals()` needs no section, and checks afterwards that what it read was still in place. But it took a slot's contents for a root if the journal's swap had no
old block. A reader that is paused while it copies the journal can get that from a later table's first switch, and the slot from an index that has been freed.
Its other reads of the index are checked before they are followed, and freed memory stays mapped.

**Fix.** Only the header's own slot is taken to hold a root.

**Test.** `TotalsWithNoSection.FollowNothingThatAFreedSlotHolds`.

**Cost.** None.
