# One failed read in etcd had its folder deleted

**Found by** A tester of the stores.

**Symptom** etcd failed once to read its snapshot. The agent deleted the most advanced folder, and the cluster started
with 10 of 100 accepted rules.

**Cause** etcd renames such a file to `.snap.broken`. Without it the log showed no sign that the member had voted, and a
learner's folder is deleted.

**Fix** A `.snap.broken` whose CRC is sound gets its name back. A log that names a snapshot whose file is gone, and does
not prove its member a voter without it, is damaged and is kept. An earlier voter's folder is no longer deleted when the
disk is read.

**Test** `tests/cases/store/read-error-deletes-etcd-folder`, where the read fails at each start of etcd and the folder
must stay, and `EtcdInPlace.SnapshotsThatEtcdTookForBrokenAreUsedAgain`.

**Cost** None expected.
