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

`vouch` restarted a folder in place, which gives no quorum if that member had been removed. We tried letting a majority of whole disks restart as all three
do, and later took that out: they recorded a generation, and the most advanced started alone. A majority shares a disk with every write and every quorum.

The simulator found what we had overlooked:

- One lost answer reset the wait before that restart, so it never came.
- A folder that resumed after asking for its own removal received that removal, and could no longer restart alone. A member now notes that it has
  asked, and never resumes such a folder.
- A joiner kept the ancestry of a sponsor that had restarted meanwhile. It now asks again after it has been added.
- Each waiting joiner doubled its own patience with a slow learner, so four of them took far too long to reach a useful one. The count is now in etcd.

Reading found two more. A disk that has recorded a later generation must not help an earlier one to begin serving. And a disk that is ahead of a
restart which left it out must keep its folder until it has joined, since the next word may need it.

## What is checked

`restart-sim` runs three voters, five, and changes between three and six. It requires each write on two disks of three, or three of five, and in every later
leader's log while one disk of three, or two of five, are lost or old. It has no snapshots and no keeper that is late.

**The restart on the operator's word was taken out again,** because [it could lose a confirmed write](bugs/vouch-fails-after-a-kill-in-the-rejoin.md).
