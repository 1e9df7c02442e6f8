# The revert of a load emptied the table

**Found by** Trying the feature as a user would, before any release had it.

**Symptom** The revert was refused only if the table had no rule before the load. If all of its rules had expired since, the load that undoes it left them out.

**Fix** The revert needs an old rule that has not expired, as a rollback does.

**Test** The case `revert-of-a-load-empties-the-table` failed before the fix.
