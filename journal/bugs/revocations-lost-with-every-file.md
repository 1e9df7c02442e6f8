# Revoked keys worked again if every file from after the revocation was lost

**Found by** the author of the fix for [new disks](revocations-lost-on-new-disks.md).

**Symptom.** The operator revokes on a member, loses every member's files, and hands out the folder of `init` again. The revoked key was admitted.

**Cause.** Coordinators with empty disks began a log under any authority, however long it had been in use.

**Fix.** An authority founds [one log](../founding-a-log.md), in its first day. That entry also says what remains within that day.

**Test.** `tests/cases/operator/revocations-lost-with-every-file` and `old-files-found-a-second-log`.

**Cost.** The coordinators must first start within a day of `init`.
