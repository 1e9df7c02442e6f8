# A true `coordinators vouch` gives no quorum, if that coordinator was last killed while it rejoined

**Found by** a reader of the code, and shown by a tester of the operator's tools.

**Symptom.** A coordinator is killed between its removal from etcd and its promotion. Later a second goes away. The operator starts the first and
vouches for it, and writers stay refused while the second is away. No loss was seen.

**Cause.** etcd's only voters are then the other two, and the vouched folder is that of a removed member.

**Fix.** On the operator's word, [a majority of whole disks restarts](../five-coordinators.md#the-operators-word) in a new generation. A first version of that could lose a confirmed write, and was
taken out before any release. The journal entry has that loss, and the two rules that prevent it.

**Test.** The cases `vouch-fails-after-a-kill-in-the-rejoin` and `vouch-works-at-each-moment-of-a-rejoin`, and the kinds `vouched` and `left-out` of `restart-sim`.
