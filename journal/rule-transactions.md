# Rules change by transaction

## The problem

In 0.3.0 a command read its host's table, worked out edits, and sent them to be made unconditionally, 4,096 to a record.
Reproducers showed four results of that one cause. Two loads at once both exited 0 and left a mixture. Lookups during a load,
and for good after a killed one, got answers of neither policy. One line added to a file reset every later action. And a record
that did not fit the heap stopped every agent, again at each restart.

Now a record holds a wish (`replace 10 action 2`), each replica judges it at its place in the log, and a load is a file that
every host builds beside its live table. The decisions below are those that this left open.

## Whose room?

A verdict must be the same on every host, and again when the log is replayed a year later with a larger heap.

| Option | Why not, or why |
|---|---|
| Each replica judges by its own heap | Raising `heap_bytes` would turn a stored refusal into an insertion at the next replay |
| A logged "room" record, kept as state | Somebody must log it before the first edit, and the root knows nothing of rules. It also goes in every snapshot |
| **Each record that can grow the table carries the room** | No state. It costs 1 to 3 bytes on insertions, and nothing on a replacement that keeps its size |

Stored records of format 1 carry no room. They are applied only when they come from a batch of format 1, with the old limit of a
million rules, since their replicas skipped what went past it. They leave the revision at 0: a host that was upgraded in place
never counted them, and must agree with one that replays them.

Giving the table half the heap would let every load fit, but then 12 GB would need a heap of 30 GB even if it is never reloaded. So a
load is judged on the sum of both tables, with 1 MiB of grace so that a full table can still be replaced by a small one.

One hole was found on paper. After a switch the log counts the old table as gone, while a stalled reader may keep it in every heap.
Insertions could then fill all the heaps at once. Counting the old table until it is freed is not deterministic, since frees are
announced outside the log. So a change declares the bytes that it *allocates* against the cap on retired bytes, not those that it
retires. The heap then never holds more than the table at the last free plus the cap. It also spares the writer a lookup of the old size.

## Kept actions

A line with no action takes the action that the rule has *at the switch*, or edits accepted during a long build would be lost.

| Option | Cost at the switch, during which no record is applied |
|---|---|
| Resolve every line then | A lookup by match for each of 43 million rules: seconds |
| Resolve while building, and then again the matches edited since | 50,000 a second for a minute is 3 million: over a second |
| **The same, but the builder works the backlog off, and from then on the applier resolves each batch's matches** | Those of one batch |

Rules can share a match; 86 do in one public set. The first idea was to prefer the old rule with the same number. That is wrong: with
rules 5 and 6 alike and a line added on top, the new winner, 6, would take the loser's action. They are paired in order.

## One path for all loads

The first plan sent a small difference as a record and a large one as a file. But a line added at the top renumbers a million rules,
so the difference needs a form of its own, with its own races. Every load is a file instead. Its image stores numbers as steps and
ends its blocks by content, so a member fetches only a chunk or two that the last load lacked. Snapshots use the same image, so a
rollback is the load of a snapshot. The count of discarded changes first came from that snapshot's revision, which was too many for a
second rollback, so the revision of the last switch is now part of the state.

## Listing without a long section

`rules list` read the table in one section. At 12 GB that holds every free in the cluster for seconds, and under a stream of changes
it was not even of one moment, so it was no backup. Asking a coordinator for a snapshot would work only with a quorum, and would move
a gigabyte. Instead the replica writes the number of each edited rule in a ring (one store an edit). The lister scans 4,096 rules
to a section, and re-reads what the ring names until a round overlaps no change.

## A bad line in a stream

Stopping at it would leave a script's later changes undone, and going on blindly is worse: after a misspelt `begin` the edits would
take effect one by one. A bad line refuses its own change, and any line that starts with `b` opens one.
