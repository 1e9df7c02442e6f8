# `down --erase` failed where `etcd/` was a disk of its own

**Found by** a tester of the operator's tools.

**Symptom.** It stopped with "Device or resource busy" each time, and left the other members' data.

**Cause.** Only a member's own folder was expected to be a mount point, or to hold `lost+found`.

**Fix.** Any folder below it is emptied, and stays if it is mounted or holds `lost+found`.

**Test.** `tests/cases/operator/erase-fails-on-mounted-folder`.

**Cost.** None.
