# No backup of a segment opens after a reboot, or on another machine

**Found by** a tester of the host library.

**Symptom.** The opener says that the file "was made before this machine last started", and so does `gracetree segments --vouch`.

**Cause.** The boot's id is tested before the file is judged as a copy.

**Fix.** [An import](../segment-exports.md) declares every thread dead and clears the old boot's times. So does the operator's word for a plain copy.

**Test.** `tests/cases/host/backup-refused-after-a-reboot`.

**On the way.** Letting a sound copy past the test is not enough. A segment holds times of the old boot's monotonic clock: leases, the next roll call and sweep, token buckets and cores' turns.
After a reboot they lie in the future, and would hold up frees for as long as the old boot had lasted. Thread ids and pid namespaces mean other threads. Regions can hold more of both, which the library cannot find.

**Cost.** None.
