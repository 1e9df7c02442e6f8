# Putting the coordinators' folders back ends in a false `log-lost` (open)

**Found by** a tester of the operator's tools.

**Symptom.** The coordinators start with their disks unmounted, and the folders are put back. The log is whole, but writers are refused until `down --drop-replicas`.

**Cause.** Each coordinator's domain has applied the log that was begun on empty disks, and then counts as a copy of lost changes.

**Fix.** None was tried.

**Test.** `tests/cases/store/folders-put-back-cause-false-log-lost`, which is expected to fail.

**Cost.** None.
