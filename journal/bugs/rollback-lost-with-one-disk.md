# One lost disk just after a load lost the rollback image

**Found by** A tester of the stores.

**Symptom** With a replica whose snapshots differ between members, a power loss and the loss of the checkpoint's writer
made `roll_back` fail for good.

**Cause** The others shelved that checkpoint before they had the image that it names, restored it at the next start, and
collected their own images.

**Fix** A checkpoint is copied only together with its image. A start prefers the newest that has its image, and the
shelf keeps that one ([disk-inventory.md](../disk-inventory.md)).

**Test** `tests/cases/store/rollback-lost-with-one-disk`, and `Shelf.KeepsTheNewestCheckpointThatHasItsImage`.

**Cost** A coordinator reads the image once before it restores a checkpoint; not measured.
