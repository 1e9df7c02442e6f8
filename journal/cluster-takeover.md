# Replacing the root within 2 s without naming the wrong host

## Problem

When the root's machine dies, etcd may need a second to elect a leader. That leaves under a second to notice, load the
state, and gather the tree. A root that is itself paused or cut off sees every host as silent, and must not say so.

## Decisions

**No lease.** An etcd lease is extended by each election, and 3.4 grants none shorter than a second or so. Standbys
instead listen for the root, and claim with a conditional write. A wrong guess costs one takeover.

**Cold standbys.** A standby that follows the log needs no replay, but must stay correct through every gap. The root
instead saves the ledger with a commit whenever the log since the last save outweighs it 16 times, and a new root
replays only that tail.

**Only the top level moves.** If every host looked for the new root, its one core would face 1,000 TLS handshakes. A
relay without a root keeps its children and tells them so. That left a hole: a relay cut off only from above kept its
healthy subtree waiting, and named. No timeout on the child tells that from a takeover, which lasts as long. But a live
root knows whom it misses, so it invites them, a few at a time from the top.

**A root names hosts only after the store has confirmed it,** by a request sent after the silence grew long enough. This
one rule covers a paused root that wakes, a partitioned root, and lost quorum, with no clock-jump detection.

## What failed

A standby whose agent port was blocked, but whose etcd worked, took the root away and lost it again. Now the root writes
to the store each heartbeat while a standby is quiet, and a standby that sees the head move stays put. The first version
began those writes when that machine's link timed out, which is just when the standby claims; the test saw two needless
epochs. It now begins after two missed heartbeats.

That cure had its own fault, which the audit found on real processes. A root cut off together with one host, but not from
etcd, went on showing life, and the other two coordinators and five hosts got no updates until the heal. Now standbys
answer the root, and a root that neither answers says that it is unsure, in its messages and in each commit, so it is replaced.

A host that fell silent as the root was lost was named only after 1.88 s in 120 simulated drills, since the new root gave
everyone a fresh 800 ms. Simply shortening that would name healthy hosts: those that still hear a deposed root, and those
whose relay died during the takeover. So the new root's invitation now carries its epoch and moves both kinds at once,
and members missing since the takeover get 600 ms. A first version spared hosts below a missing relay instead, and left the
worst case where it was. The worst of 90 drills is now 1.67 s.

The simulated times are in [docs/internals/cluster-protocol.md](../docs/internals/cluster-protocol.md#the-simulator).
