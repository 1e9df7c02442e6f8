# After the folders of a linked cluster file are moved, its other name starts an empty twin (open)

**Found by** a tester of [the fix for replaced links](bug-replaced-link-starts-empty-twin.md). 0.4.0 has it too.

**Symptom.** With a relative `state_directory`, the cluster first starts through a link. The folder that holds both link and file is renamed, and `up` by the
file's own name serves an empty table. The data is still on disk.

**Cause.** A signpost's name holds its folder's path, so that a copy does not lead to the original's data. A move looks like a copy.

**Fix.** None yet. Signposts could be relative, and `up` could refuse where one of another path leads to this cluster's data. Refusing at any such
signpost would stop a folder that was copied to a new machine.

**Test.** `tests/cases/operator/moved-folders-start-empty-twin`, which is expected to fail.
