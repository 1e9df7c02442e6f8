# Revoked keys work again if every file from after the revocation is lost (open)

**Found by** the author of the fix for [new disks](revocations-lost-on-new-disks.md).

**Symptom.** The operator revokes on a member, loses every member's files, and hands out the folder of `init` again. The revoked key is admitted.

**Cause.** That start has exactly the input of the cluster's first start, so no member can tell the two apart.

**Fix.** None yet. Two ways are untried. `revoke` could be refused except where `ca.key` is, which takes away revoking from any member in a hurry.
Or a cluster file could found a log only for a short time after `init`.

**Test.** `tests/cases/operator/revocations-lost-with-every-file`, which is expected to fail.

**Cost.** None.
