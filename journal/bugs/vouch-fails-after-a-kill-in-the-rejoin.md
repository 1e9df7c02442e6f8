# A true `coordinators vouch` gives no quorum, if that coordinator was last killed while it rejoined

**Found by** a reader of the code, and shown by a tester of the operator's tools.

**Symptom.** A coordinator is killed between its removal from etcd and its promotion. Later a second goes away. The operator starts the first and
vouches for it, and writers stay refused while the second is away. No loss was seen.

**Cause.** etcd's only voters are then the other two, and the vouched folder is that of a removed member.

**Fix.** On the operator's word, [a majority of whole disks restarts](../five-coordinators.md) in a new generation.

**Test.** `tests/cases/store/vouch-fails-after-a-kill-in-the-rejoin`.
