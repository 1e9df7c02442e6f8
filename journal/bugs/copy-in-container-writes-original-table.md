# A copy of a folder, in a container, wrote to the original's table

**Found by** A tester of membership.

**Symptom** Two sets of agents ran on the same domains, and the copy's changes landed in the original's table.

**Cause** An equal path was taken for the same folder, and only the folder was locked.

**Fix** An agent holds a lock on one byte of its segment for its whole life. Another agent, and `down`, refuse a domain
whose lock is held.

**Test** `tests/cases/members/copy-in-container-writes-original-table`.

**On the way** While the original's agents are stopped, a copy at the same path cannot be told from a folder that was
put back in place, which must keep its domain.

**Cost** A refusal takes half a second, in case the holder has just been killed.
