# Labels and staged rollouts

**Problem.** Every change reaches every host within milliseconds, and the worst outages of such systems came from a bad change that spread quickly. A policy must be able to go to a few hosts first.
Aborting a million rules must be in force within 1 s, edits must go on meanwhile, and every member must give the same verdicts.

## Where labels live

| Option | Why or why not |
|---|---|
| In the roster, beside addresses | A host must change sides at one revision, and so at one place among the table's records. The roster is the event loop's, and runs ahead of the replica. Checkpoints, the history and backups would each need a second path |
| **In the replica, as records of the classifier** | The order, the checkpoints, the history and the backups all come with it. The root does not change at all |

The price is that the log does not know a host's site. So no verdict may depend on whom a selector picks. The client checks that a selector picks some host, and each host works out only its own side.
A changed label gives a revision to every table whose rollout asks about that key, even if no host changes sides.

All the labels and rollouts are one encoded value in a 2 MiB extent, with two copies. One store commits a record, together with the list of steps that the tables must take, and each step can be repeated.
That made recovery from a kill one rule instead of five. A label costs time in proportion to all the labels, which is a few milliseconds for 10,000 hosts.

## How a host changes sides

| Option | Why or why not |
|---|---|
| Load the other side | It needs no new mechanism, but an abort would take as long as a load, and could fail for room |
| A word in the table's header that sends lookups to another table | Every lookup pays for it. After a promotion the table would stay redirected for good. A reader that was linked with 0.7.0 would ignore the word, and answer from the wrong side |
| **Two tables trade their roots** | It takes constant time. Readers, listings and watches do not change, and a table with no rollout has the same stored form |

Versions carry their epoch of birth, so both headers first leap past the later of the two epochs. The index's wear, the block sizes and the use of the reserve travel with the root.
The compilers are stopped for the trade, since a forest's lock belongs to the header.

Every member holds both sides, and not only the staged hosts. Otherwise a host could not judge an edit, and a verdict would have to travel to it. It also makes `widen` and `promote` as quick as `abort`.

## Counters

The two sides share the table's counters, so that a rule which stays keeps its count through a promotion, as it does through a load. Separate counters for each side would have reset every count on every host.
For `rollout status`, a host copies its counts when it comes to a side, and reports the difference.

## A rollback after an abort

Staging counts as a load, so it replaces the image that a rollback returns to. After an abort that image is just the stable side from before the staging. A rollback then undid no load, and dropped the edits made since.
It is now refused until the next load. Returning to the image before that one would need coordinators to keep two images for each table in a rollout.

## Wrong guesses

- A step that raises the revision without an edit moved the horizon of `--if-unchanged-since`, since a table with no page of edits takes its revision for the horizon. A step now notes an empty change.
- The block sizes were first to travel by the two copies that an edit uses, which are told apart by the revision. At the first step the hidden table is at the new revision already, so a kill would have picked the wrong copy. They now travel in the stored trade.
