# A true `coordinators vouch` gives no quorum, if that coordinator was last killed while it rejoined

**Found by** a reader of the code, and shown by a tester of the operator's tools.

**Symptom.** A coordinator is killed between its removal from etcd and its promotion. Later a second goes away. The operator starts the first and
vouches for it, and writers stay refused while the second is away. No loss was seen.

**Cause.** etcd's only voters are then the other two, and the vouched folder is that of a removed member.

**Why it is open.** A fix let [a majority of whole disks restart](../five-coordinators.md) in a new generation, on the operator's word. It was taken out again, because it could lose a confirmed write.
`restart-sim` showed that once in about 1,900 seeds, with the seed 133085433 at c10db451:

1. Coordinator 0 restarts alone in a new generation, and is cut off from coordinator 1 before anybody has joined it.
2. Coordinators 1 and 2 restart on the operator's word in a later generation, and confirm writes.
3. The disk of coordinator 2 is put back, which is the one loss that three must survive. It joins coordinator 0, and those two serve without the writes.

A restart that needs every coordinator cannot do this, since it shows that no lone voter is left. A safe fix must make a lone voter refuse a newcomer that may have forgotten a later generation.

**Test.** `tests/cases/store/vouch-fails-after-a-kill-in-the-rejoin`, which is expected to fail.
