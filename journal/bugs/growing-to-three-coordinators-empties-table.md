# Adding coordinators to a one-host system started an empty log

**Found by** A tester of the operator's tools.

**Symptom** `up` succeeded, and the hosts served no rules. The old log lay unread in `log.sqlite`.

**Cause** The kind of store followed from the cluster file alone.

**Fix** A coordinator whose folder holds only the other kind of log refuses to start, and names the way to move the
data. A folder with both kinds, which 0.4.0 could leave, opens as before.

**Test** `tests/cases/store/growing-to-three-coordinators-empties-table`.

**Cost** None expected.
