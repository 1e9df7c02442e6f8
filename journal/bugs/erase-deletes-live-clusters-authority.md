# `down --erase` deleted a live cluster's `ca.key`

**Found by** a tester of the operator's tools.

**Symptom.** On the machine that issues, it removed the only key of a cluster that ran elsewhere.

**Cause.** It erased the certificates' folder whatever members it had found.

**Fix.** Where `ca.key` is, that folder and the cluster file are kept if a member is on another machine or none is on this
one, and the command says so.

**Test.** `tests/cases/operator/erase-deletes-live-clusters-authority`.

**Cost.** None expected.
