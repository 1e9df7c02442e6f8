# Five coordinators, and the operator's word

## The problem

A member with no proof of its disk leaves etcd and joins anew. Among three that takes the voters from three to two, whose quorum is still two
disks. Among five, two members that rejoin together would leave three voters, and a write could be on two disks. A site that returns does just that.

## Keeping four voters

| Option | Verdict |
|---|---|
| Stop serving while there are three voters | Kept as a backstop only. It is polled, so writes pass meanwhile, and every returning site would pause the writers |
| Add the new member before removing the old | etcd allows one member at an address, so the old one must be moved to a false address. Six voters then need four, and a second reboot in that moment loses the quorum |
| The members take turns by asking each other | Two joiners that cannot reach each other both go ahead |
| **A list of doomed members in etcd, changed by compare-and-swap** | Chosen. A removal cannot be conditional, but the decision to make it can, and anyone may finish it |

One case remained. A coordinator that dies in the middle of its rejoin leaves four voters, and the next to reboot may not leave. It first gives the
dead one a vacant seat, which is a voter at that address that never runs. Five voters need three, as four do, so the seat costs nothing. Its owner
later removes it as its own former member. The same seat lets three of five serve after the operator's word.

## The operator's word

`vouch` restarted a folder in place, which gives no quorum if that member had been removed. So a majority of whole disks may restart as all three
do: they record a generation, and the most advanced starts alone. A majority shares a disk with every write and every quorum.

The simulator found what we had overlooked:

- One lost answer reset the wait before that restart, so it never came.
- A folder that resumed after asking for its own removal received that removal, and could no longer restart alone. A member now notes that it has
  asked, and never resumes such a folder.
- A joiner kept the ancestry of a sponsor that had restarted meanwhile. It now asks again after it has been added.
- Each waiting joiner doubled its own patience with a slow learner, so four of them took far too long to reach a useful one. The count is now in etcd.

Reading found two more. A disk that has recorded a later generation must not help an earlier one to begin serving. And a disk that is ahead of a
restart which left it out must keep its folder until it has joined, since the next word may need it.

## The voter that is left out

That first version could lose a confirmed write, once in about 1,900 seeds (133085433 at c10db451), and was taken out for a while.

1. Coordinator 0 restarts alone in a new generation, and is cut off before anybody has joined it.
2. Coordinators 1 and 2 restart on the operator's word in a later generation, and confirm writes.
3. The disk of coordinator 2 is put back, which is the one loss that three must survive. It joins coordinator 0, and those two serve without the writes.

A restart of all cannot do this, since it shows that no lone voter is left. The kind `left-out` of `restart-sim` plays these steps, and the first version failed it for 8 seeds of 8.

| Option | Verdict |
|---|---|
| No restart on a word while a lone voter may exist | The word then fails if a coordinator dies during a restart of all |
| The lone voter accepts only the agents that agreed to its generation | Safe for three, but a joiner whose agent has restarted could never get in, and the sponsor may run 0.7.0 |
| A joiner trusts its memory of having agreed to that generation | Wrong. It can agree to a stale proposal after it has forgotten a later one |
| **A joiner must know that it has agreed to no later restart** | Chosen. It knows from a whole disk, or from two rounds in which all the others answered. A quorum that serves needs no such check |

The rule costs nothing in an ordinary restart of all, where every coordinator has heard all the others anyway. If one then dies and another's agent restarts before it has joined, that one now needs the word.

There was a second way to the same loss. In a later restart of all, the lone voter's disk and the old one were a majority on one side of a fork, and outvoted the disk with the writes. Only the wall clock
stood against that. A restart on a word now lists every generation that its disks have agreed to, so the lone voter's is an ancestor and no fork. That was not yet enough (seed 801256309 of `vouched`): a disk could agree
to one restart, and then to a rival that had been drawn up just before. So a disk now remembers the restarts that a later one has displaced, and the proposer draws its list up again if it lacks one.

The simulator then found four ways to get stuck. Two of five that were left out could pick up the new generation's terms from the member that restarted, and so no longer knew their own past. etcd allows that only until it has applied their removal, which the model now knows too. A joiner that missed its sponsor's answer kept a stale ancestry, so it now waits for that answer. A disk that had proposed a rival restart was set aside
whole, and so could take no side. And such a disk counted for neither side of a fork.

One more loss, with a word and an old disk, needed no such restart. [Seals now expire](seal-leases.md).

## A site that is killed

Killing the root and one standby of five at 50,000 changes a second cost 313, 378 and 525 ms, where the root alone costs about 100. If the dead standby was the root's successor, the next one waited out its turn
of 150 ms. It then called no election, since its etcd still named the dead leader, and so waited for the slower search of `election.hpp` as well.

A standby that refuses connections, and has not said that the root is gone, now gets no turn. Ranking only those that have said so would be simpler, but two standbys that had heard different words would both go first.
On four crowded cores at 2,000 a second, the worst waits of alternating runs were 173, 142 and 455 ms before, and 139, 136 and 237 ms after. Those runs did not choose which standby died, so they only steer.

## What is checked

`restart-sim` runs three voters, five, and changes between three and six. It requires each write on two disks of three, or three of five, and in every later
leader's log while one disk of three, or two of five, are lost or old. It has no snapshots and no keeper that is late. Three disks are required from the moment that a fifth voter has joined.
A whole disk may be set aside only if a restart on a word left out that very disk, and only until all have settled.

About one seed in 10,000 was stuck, for two reasons. The seeds replay at c17543b5.

- Seed 885392659 of `three` was a fault of the product. A joiner that lost the answer to its join left the queue to read its disk again. A learner that never catches up then saw nobody to give way to,
  and took another turn, twice as long. A joiner now stays in the queue, as it already did among five.
- Seed 168740250 of `vouched-of-five` was a fault of the model. A member was removed just as it was promoted, while two others were gone, and the model left its etcd running. Real etcd 3.4.23 and 3.5.16 ended
  within 0.2 s, whether it ran at the time or was started afterwards. The model now ends it after 2 s of being refused by a peer, and the member then rejoins.
