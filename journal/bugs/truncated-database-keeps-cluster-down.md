# One truncated database of etcd kept the whole cluster down

**Found by** a tester of storage.

**Symptom.** After a power loss everywhere, `member/snap/db` was cut short on the most advanced disk alone. That disk was chosen again and again, with
`etcd ended as it started`.

**Cause.** The database was checked only through a running etcd.

**Fix.** If a lone etcd ends as it starts, the agent reads the database's two headers and compares its length with theirs. Damage there counts as a
lost disk, unless that would make two.

**Test.** `tests/cases/store/truncated-database-keeps-cluster-down` and `EtcdDatabaseFile.*`.

**What is left.** Damage to an inner page that makes etcd end still needs the runbook's cure.

**Cost.** None.
