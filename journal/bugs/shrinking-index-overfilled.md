# A shrinking rebuild that was short of memory overfilled its index

**Found by** a reader of the code.

**Symptom.** A writer looped for ever in a change, holding the turn.

**Cause.** The new index is sized for the insertions that can come while a rebuild keeps its pace. While its memory could not be had, insertions went
on up to what the old index holds.

**Fix.** A rebuild whose index has become too small is dropped, and a later one starts afresh.

**Test.** `WriterLocks.AShrinkingRebuildThatIsShortOfMemoryIsNotOverfilled`.

**Cost.** One comparison in each change during a rebuild.
