# A copy of a folder took the domain of an original that mounts hid

**Found by** a reader of the journal.

**Symptom.** With the original's agents stopped, a copy ran on another device at the same path, or at another path in a container. Its changes appeared in the original's table.

**Cause.** Another device was taken for a new disk, and an original that could not be seen was taken for gone.

**Fix.** A folder with the same token and another inode keeps the domain only if the original's path still leads to the same place of the same file system. Otherwise it is refused, until the operator creates the file `moved` in it. The agent then deletes that file.

**Test.** `tests/cases/members/copy-on-another-device-takes-originals-domain` and `copy-takes-domain-of-a-hidden-original`.

**Cost.** A move that changes the mounts at the old path needs one `touch`, unless the machine reboots.
