# A folder whose file system was mounted again was refused as a copy

**Found by** a tester of restarts.

**Symptom.** An agent stopped, its folder's file system was mounted again in the same boot, and the next agent refused its own domain.

**Cause.** A folder was known by its device number and inode. Overlays and btrfs get a new number at each mount, and loop and mapped devices may.

**Fix.** The domain also keeps the folder's birth time and its path within the file system. A copy of the files has another birth time. A copy of
the whole disk has the same, so two more conditions apply:

- On a block device, the earlier disk must be gone from the machine. The kernel's `diskseq` shows that, even if its number has been reused.
- Any other file system must have the same id, which a snapshot does not share, and an overlay the same upper folder.

A disk's copy that is attached after the original has been detached counts as a folder that was put back in place, which keeps its domain.

**Test.** `tests/cases/members/remounted-folder-is-taken-for-a-copy`, on an overlay and on ext4, each with a copy that must be refused.

**Cost.** A file system without birth times, a kernel before 5.15, or a container without `/sys` still needs the file `moved`.
