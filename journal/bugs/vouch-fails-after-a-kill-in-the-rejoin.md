# A true `coordinators vouch` gives no quorum, if that coordinator was last killed while it rejoined (open)

**Found by** a reader of the code, and shown by a tester of the operator's tools.

**Symptom.** A coordinator is killed between its removal from etcd and its promotion. Later a second goes away. The operator starts the first and
vouches for it, and writers stay refused while the second is away. No loss was seen.

**Cause.** etcd's only voters are then the other two, and the vouched folder is that of a removed member.

**Fix.** None was built; the command now names this cause. The survivor has every write, but to restart alone it would need a generation that the
absent disk has not recorded, and the comparison of disks rests on all three recording each. Adding the learner before removing the old member would
keep three voters, but etcd allows no two members at one address.

**Test.** `tests/cases/store/vouch-fails-after-a-kill-in-the-rejoin`, which is expected to fail.
