# A key that 0.6.0 had revoked worked again on new disks

- **Found by:** a tester of the operator's tools.
- **Symptom:** After an upgrade and the loss of every disk, a cluster with the same certificates admitted a revoked host.
- **Cause:** Only the commands left a revocation beside the certificates, and those of 0.6.0 did not.
- **Fix:** A member that may write there leaves each revocation that it has, as it starts and as it learns one.
- **Test:** tests/cases/operator/revocations-of-0-6-lost-on-new-disks.
- **Cost:** Two more flushes for each revocation.
