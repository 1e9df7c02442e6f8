# Putting the coordinators' folders back ended in a false `log-lost`

**Found by** a tester of the operator's tools.

**Symptom.** The coordinators started with their disks unmounted, and the folders were put back. The log was whole, but writers were refused until `down --drop-replicas`.

**Cause.** Each coordinator's domain had applied the log that was begun on empty disks, and then counted as a copy of lost changes.

**Fix.** If a coordinator's replica has applied no record, and its folder has been exchanged for one that knows a log, the replica starts again from
nothing. A replica that has applied a record of the other log does hold a lost change, and still reports it.

**Test.** `tests/cases/store/folders-put-back-cause-false-log-lost`.

**Cost.** None.
