# A rollback image was given up after 20 s

**Found by** A tester of the stores.

**Symptom** Two coordinators had no room for the image, and the third lost its disk. The log was trimmed, and the
rollback was lost, though both still had the old table in memory.

**Cause** "Not flushed here for 20 s" was taken for "every disk has lost it".

**Fix** It is given up only when every coordinator answers that it neither has it nor is still to apply the switch
([disk-inventory.md](../disk-inventory.md)).

**Test** `tests/cases/store/rollback-lost-after-20-s-without-image`, and
`Checkpoints.AnImageIsGivenUpOnlyWhenEveryCoordinatorSaysThatItHasNone`.

**Cost** While one coordinator is away and the other two have both lost the image, the log is not trimmed until it
returns or another file is loaded.
