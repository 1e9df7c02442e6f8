# An agent took two locks out of order while it opened its tables

**Found by** ThreadSanitizer, in CI.

**Symptom.** Tests of replicas ended with a report of a lock-order inversion. No deadlock was seen.

**Cause.** The fix that frees every table's fillers at a start called `LookupStore::drop_leftovers` under a lock that comes after `edit_mutex_`, which that call then took.

**Fix.** The call takes no lock, since nothing edits or packs before the tables are open.

**Test.** The tests of replicas under the `tsan` preset, which failed before.

**Cost.** None.
