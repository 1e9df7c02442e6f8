# A large change could not be reverted

**Found by** Trying the feature as a user would, before any release had it.

**Symptom** Undoing a change of match takes two edits, and undoing a delete takes the whole rule. So the undoing could pass the 100,000 edits or 8 MiB of one change, and was refused as "not valid", or with advice to make it in parts.

**Fix** If the change is still the last of its table, it is undone by a load of the revision before it, as a load is. Otherwise the refusal says why, and how to get the old rules. A load of the present table with the undoing applied could work there too, but it would never get its turn on a busy table.

**Test** The case `large-change-cannot-be-reverted` failed before the fix.
