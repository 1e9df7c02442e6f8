# A host's address could give its key a coordinator's rights

**Found by** a tester of clients and connectors.

**Symptom.** `host add new --address coordinator.gracetree.invalid` gave a key that etcd admitted, and that no revocation stopped.

**Cause.** The address goes into the certificate's names, beside the name that etcd checks.

**Fix.** `validate_address` refuses every name under `gracetree.invalid`. The cluster file, `init`, `host add` and the root all use it. A client's name and tables were already plain words under a prefix.

**Test.** `tests/cases/operator/added-hosts-key-reaches-etcd`, which fails on 0.6.0.

**Cost.** A key that was issued so stays good until the authority is rotated.
