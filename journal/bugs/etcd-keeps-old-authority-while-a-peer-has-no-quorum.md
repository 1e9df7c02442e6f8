# Two etcds kept a dropped authority while the third voted with no quorum

**Found by** a tester of the operator's tools. It came with [the fix for restarts at once](etcds-restart-together-when-the-authority-changes.md), and was never released.

**Symptom.** The link between etcd's leader and one follower was down. All three steps of a rotation succeeded, but the two serving etcds never restarted, and went on admitting the old keys.

**Cause.** A member waits for its turn until both peers have a quorum or are away. One that answers, votes and has no quorum was neither, for good.

**Fix.** A peer that has not been heard to have a quorum for 15 s counts as away. That is the time after which an etcd counts as hung. With 3 s, a slow restart would let the next begin beside it.

**Test.** `tests/cases/store/etcd-keeps-old-authority-while-a-peer-has-no-quorum`.

**Cost.** With one member cut off, writers wait for each of the other two's restarts.
