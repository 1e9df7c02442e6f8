# One flipped bit in one etcd database was copied to all three

**Found by** A tester of the stores.

**Symptom** After a full stop the damaged member restarted alone. The others copied its database and deleted their own,
and no root could read the head.

**Cause** etcd's database has no checksums, the head and the ledger had none, and a folder was judged by its write-ahead
log alone.

**Fix** The head and the ledger are stored with a checksum. A member that restarts alone checks them, and the chain of
hashes of its batches, before another may join. If that fails its folder is kept as `damaged-*` and the next disk is
taken, unless another disk is empty too: going on would then hide a loss. A serving member checks its head and ledger
every 5 s, and before it deletes an earlier folder. A damaged one rejoins, once both others have a quorum and one of
them is sound.

**Test** `tests/cases/store/etcd-damage-spreads-to-all-disks`, and `StoredValue.NoFlippedBitGoesUnnoticed` and
`Archives.ACoordinatorWhoseDatabaseIsDamagedCopiesASoundOne`.

**On the way** Keeping old folders until a root has committed would keep them through every start that has no root, and
prove no more than the check does.

**Cost** Eight bytes after two stored values, in format 3. A cold restart reads the batches that etcd holds once more;
not measured. Values of 0.4.0 have no checksum until they are next written.
