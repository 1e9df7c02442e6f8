# What a report up the tree says

## Problem

On one host a node's value is the minimum over its children. Across hosts, children change: when a relay dies, its
children attach elsewhere. With a bare minimum, a relay that drops a silent child reports a position that the child
never passed, and one that keeps it blocks for ever after the child has moved.

## Options

| Option | Report size at 1,000 hosts | Why not |
|---|---|---|
| Minimum and a count of hosts | 10 bytes | A host that has just moved is counted twice, and hides a silent one |
| Minimum, with the tree's shape in the log | 10 bytes | Every move waits for a commit, so a dead relay and a dead root cannot be repaired apart |
| A watermark for each host | 400 bytes or more, for each top relay | The root's work for each wave grows with the hosts |
| **Minimum and the set of hosts** | About 25 bytes, as runs of slots | Chosen |

Sizes are worked out from the encoding. Only the last option was built.

A report with its set is a statement that stays true, so it needs no epoch, route or ordering. The root takes the union
of 16-word bitmaps. Dropping a silent child is then a purely local matter, and naming falls out: the silent are the
members that no report covers.

## Slots and seats

The first plan had one number for both a member's bit and its place in the tree. Then hosts that leave at night make
holes, and their descendants pile onto the root: with the first 110 gone, all 890 others. Ranking the members instead
shifts nearly every parent at each removal. So there are two numbers. The slot never changes; the seat is refilled by
the last member, and only that seat's children move.

Reusing a slot looked unsafe, since an old report could cover the new member. It is safe with no generation number: the
old member claims only positions before its removal, and the new one owes nothing before its join.

Seats that move can form a brief cycle among hosts with different ledgers. A relay adopts members only while its own
parent is an ancestor, and a depth that counts past 24 breaks any cycle that remains.

## Evidence

Two planted bugs, the minimum over live children only and a relay that passes on the maximum, are both reported as
early frees by the simulator's chaos runs.
