# One full disk made the other two keep every loaded file

**Found by** A tester of the stores.

**Symptom** After some 19 loads the sound disks passed the room that the manual states.

**Cause** Trimming waited for the third coordinator until the log was three quarters full, and a load adds almost
nothing to the log.

**Fix** It also stops waiting for that coordinator, and for hosts that are catching up, once the files that the newest
checkpoint has outdated exceed both twice its size and `checkpoint_bytes`. A trim now always needs two coordinators that
list a checkpoint which covers it.

**Test** `tests/cases/store/one-full-disk-fills-the-others`.

**On the way** A member that is silent or stalled still keeps the files of every load since, for it must apply each.
Refusing loads then would break the promise that a silent host blocks none, so the manual gives that room.

**Cost** A straggler may have to restore a second checkpoint.
