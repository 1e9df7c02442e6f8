# A copied folder at the same path took the original's domain

**Found by** a reader of the code.

**Symptom.** While a cluster's agents were stopped, a copy of its folders ran in a container, at the same path and with the machine's `/dev/shm`. A
rule that was inserted into the copy appeared in the original's table.

**Cause.** An equal path was taken for a folder that had been put back in place.

**Fix.** The domain also remembers where its folder really is: the device, and the path within that file system. A folder with the same token and
another inode keeps the domain only if it is in that very place, or on another device under the same root directory. Agents and `down` refuse any other.

**Test.** `tests/cases/members/copy-at-same-path-takes-originals-domain`.

**What is left.** A copy on another device, mounted at the same path under the same root directory, looks like a move to a new disk, and was accepted [until later](copy-on-another-device-takes-originals-domain.md). A
domain is guarded only once an agent of this release has used it.

**Cost.** A folder that is copied to another volume, and started in a new container, is refused until its old domain is removed.
