# Revoked keys work again if every file from after the revocation is lost (open)

**Found by** the author of the fix for [new disks](revocations-lost-on-new-disks.md).

**Symptom.** The operator revokes on a member, loses every member's files, and hands out the folder of `init` again. The revoked key is admitted.

**Cause.** That start has exactly the input of the cluster's first start, so no member can tell the two apart.

**Fix.** None is possible while the promises stand. A first start must admit every host that `init` gave a key. This start has the same files, byte for byte,
and no running peer but the holder of the revoked key. Whatever refuses or waits here therefore refuses or waits at a first start too.

- Only the clock differs. A time limit on founding a log leaves the same hole inside the limit, and an operator who must rebuild renews the file.
- If `revoke` were refused except where `ca.key` is, an older copy of that folder would still lack the revocation.
- A key that is bound to a log must be issued after the first start, so `init` could no longer make a whole cluster's files.

**Test.** `tests/cases/operator/revocations-lost-with-every-file`, which is expected to fail.

**Cost.** None.
