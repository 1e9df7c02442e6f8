# Quotas, and a reserve for emergencies

**Problem.** All tables share one room, so [one team's writer could keep an emergency rule out of another table](bugs/one-table-fills-the-room-for-all.md), and nothing limited one table.

## What a quota measures

| Option | Why or why not |
|---|---|
| What the table takes of [the room](room.md) | It is what really runs out. But it counts whole spans and past peaks, so ten rules take 8 MiB, a deletion may free nothing, and nobody can work it out by hand. A stored verdict would also tie quotas to that rule for good |
| A count of rules | A rule's block has from 64 bytes to 1 MiB |
| **The rules' blocks, and 96 bytes for each** | It follows from the present rules alone. Both stores and every image already have the two sums. It can stay when the room's rule is replaced |

The price is that a quota does not bound the room exactly: each size of block may waste a span, and the indexes count for their peak.

A quota below the table's size is refused. Then a table never has more than its quota, and no change needs an exception for shrinking.

## The reserve

| Option | Why or why not |
|---|---|
| A default quota for every table | Two tables could still fill the room together, and a cluster's only table would lose part of its room |
| Take the reserve out of the room | Tables that fit today would be past their room after the upgrade |
| Let the client log a larger room in an emergency | It needs no feature level. But the table that filled the room may say `--emergency` too, and takes the reserve |
| Keep the reserve for small tables | A large table could then be blocked |
| **Borrow it from what is set aside for old versions, and give each table a share** | The room stays as it is. Writers already count changes for more while the tables are past the room, so old versions still fit. Each table stores one number: how much of it lies within the room |

The first version lent only half of the cap, and let a table take all but 8 MiB of that. A case showed that this was too little in a heap of 200 MB, since a new table's first rule takes 14 MiB if it has a counter.

The limit on counters is shared too, and has no reserve.

[capacity.md](capacity.md) has the rule that then took the place of the room's, and divides the reserve anew.
