# Catching up needed room for every table twice

**Symptom.** With `reclaim = "host"`, and tables that together took over half of the heap, a host that returned after a trim never caught up.
Each of the tables could be loaded.

**Cause.** It rebuilt every table, changed or not, and held all the old ones under the checkpoint's position, which is released only after the last.

**Fix.** A table that has the checkpoint's revision stays. The others are held under the position before, which follows every record of the checkpoint.
The agent releases that between attempts, once the log allows it, so each attempt has the room that the last one freed.

**Test.** `RoomForOneLoad.*`.
