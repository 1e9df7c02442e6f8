# A checkpoint that was damaged near either end was never used again

**Found by** A tester of the stores.

**Symptom** `up` failed for good with "no coordinator offers a checkpoint", though a sound copy had been fetched from
the host.

**Cause** The header was read only through `N.checkpoint`, which stayed a link to the damaged file after the repair.

**Fix** With no offer, a coordinator takes the checkpoint that the log names, from its own files or any member. After
any repair the names are linked again, which also frees the damaged copy.

**Test** `tests/cases/store/damaged-checkpoint-head-never-mends`, and `Shelf.ARepairReachesTheCheckpointsName`.

**Cost** None expected.
