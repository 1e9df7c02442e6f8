# A change of large rules stopped the cluster for good

**Found by** a tester of the rule table.

**Symptom.** Forty replacements of 700,000 bytes, within the room and the cap, failed on every replica, after a restart too.

**Cause.** Two such blocks take a whole span, and both figures counted only their own bytes.

**Fix.** The room counts spans, writers declare a block's share of its span, and a change's new blocks must fit beside its old ones; see
[room.md](../room.md).

**Test.** `tests/cases/classifier/change-of-large-rules-stops-cluster-for-good`, and `Room.CountsTheUnusedEndsOfSpans`.

**Cost.** Tables of very large blocks have up to a third less room, which is what they really had.
