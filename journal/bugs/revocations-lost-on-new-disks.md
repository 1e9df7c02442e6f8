# Revoked keys worked again on new disks

**Found by** a reader of the journal.

**Symptom.** After every member's folder was lost, a cluster that was begun with the same certificates took a revoked host's changes.

**Cause.** Revocations lay only in the members' folders, though the authority outlives those.

**Fix.** `revoke` and `host remove` also leave the revocation beside the certificates, and an agent reads that folder as it starts.

**Test.** `tests/cases/operator/revocations-lost-on-new-disks`, which fails on 0.6.0.

**Cost.** None.
