# After the folders of a linked cluster file were moved, its other name started an empty twin

**Found by** a tester of [the fix for replaced links](replaced-link-starts-empty-twin.md). 0.4.0 has it too.

**Symptom.** With a relative `state_directory`, the cluster first starts through a link. The folder that holds both link and file is renamed, and `up` by the
file's own name served an empty table. The data was still on disk.

**Cause.** A signpost's name held its folder's whole path, so that a copy did not lead to the original's data. A move looked like a copy.

**Fix.** A signpost is relative, and its name holds only the part of its folder's path that it climbs out of. So it survives a move of both folders, and
still leads nowhere from a copy of one. Where a signpost cannot be followed and the data is missing, `up` refuses and names it.

**Test.** `tests/cases/operator/moved-folders-start-empty-twin` and `tests/cases/operator/moved-data-folder-starts-empty-twin`.

**On the way.** `gracetree agent` does not refuse, since a member's folder of configurations may be copied to a new machine, or outlive its disk.

**Cost.** `up` in a copy of only the folder without the data needs the signpost removed. Loading a cluster file with relative paths lists its folder.
