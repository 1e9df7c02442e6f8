# After an erasure by one name of a cluster file, `up` by another refused

**Found by** a tester of [the fix for moved folders](moved-subfolder-starts-empty-twin.md). 0.4.0 starts.

**Symptom.** A link had another target before, or two links led to one file. After `down --erase`, `up` by the other name said that the data may have been moved, and named a file to remove.

**Cause.** The erasure removed signposts only along the name that it was given. One that is left cannot tell erased data from moved data.

**Fix.** The folder that a signpost leads to gets a file with the way back. An erasure follows those, and removes each signpost that leads to what it has erased.

**Test.** `tests/cases/operator/up-refuses-after-erase-by-another-name`.

**On the way.** A mark where the data was would stay for good, and one that outlived a fresh start would let the empty twin back in.

**Cost.** One more hidden file for each folder with a signpost. A signpost that was copied with its folder, or whose folder has become read-only, still has to be removed by hand.
