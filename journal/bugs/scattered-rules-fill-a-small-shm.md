# Scattered rules stopped a host whose /dev/shm was smaller than its heap

**Found by** a tester of the room.

**Symptom.** Rules that counted for 36 MiB took 119, of which 90 were holes. A change then failed the replica until `/dev/shm` was made larger.

**Cause.** Only a full heap started a packing, and this heap never filled.

**Fix.** A change or a new table that twice finds the memory full has the scattered rules of all tables packed.

**Test.** The case `scattered-rules-fill-a-small-shm`.

**Cost.** Each further try on such a host reads its indexes. A host whose control group is nearly full does not pack, since that takes private memory. It waits for more memory, as before.
