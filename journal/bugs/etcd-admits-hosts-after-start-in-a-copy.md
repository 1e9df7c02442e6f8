# An etcd that started during a copy admitted hosts' keys

**Found by** a tester of the operator's tools.

**Symptom.** A host's key read the log's store for as long as that etcd ran.

**Cause.** An empty certificate was taken for one of release 0.3.0, whose coordinators bear no mark, so etcd's check was left
out.

**Fix.** The marks are read from [etcd's private copies](half-copied-certificate-stops-etcd.md), which are always whole.

**Test.** `tests/cases/operator/etcd-admits-hosts-after-start-in-a-copy`.

**Cost.** None expected.
