# The feature level, and upgrades with no outage

## The problem

Until 0.7.0 each release changed the links between members. An upgrade therefore held every change until the last host had it, and there was no way back.
Release 0.8.0 needs new kinds of records, yet it must run beside 0.7.0, which cannot be changed.

## How a replica learns the level

These options were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| A setting | 0.7.0 would not stop at it, and would go on to judge new records by its own rules |
| An entry, and state in each replica | Every application would have to save the level in its snapshots, and restore it at the right record |
| **An entry, and the level in every batch** | Chosen. A record's level follows from its own batch, so no replica stores anything. It costs three bytes a batch |

## Who may raise it

The first design compared the position of the last change of members before and after the root asked them. The simulator's campaign `upgrade` found a run (seed 73) in which a host
had answered with its new agent while the log still showed its old session. Now each answer names its session, and that must be the logged one. This made the earlier comparison
needless, as a planted bug showed when it could no longer be caught.

The log cannot show a coordinator's restart, or that of a host whose `Join` is still on its way. So `upgrade finish` asks every member again afterwards, and fails if one went back.

The answers travel as a survey, because agents of 0.7.0 already pass surveys on. That also tells an old agent from a silent one, which a new kind of request could not.

## What 0.7.0 does at the level

We expected it to stop with its message about a later release. A host does. A coordinator took the unknown field in etcd for damage, set its log aside and joined again as an empty member.
So a coordinator now raises the version of its folder once it sees the level, and 0.7.0 refuses to start there. Hosts' folders keep their version, since the clients of 0.7.0 read that file too.
A coordinator that dies between storing the level and marking its folder, and is then started under 0.7.0, can still set its log aside. That [loses nothing](checked-tests-of-0-8.md#a-coordinator-that-goes-back-before-its-folder-is-marked).

## What it costs

`tests/cases/operator/rolling-upgrade-under-load` runs three coordinators, three hosts and one writer at 50,000 changes a second, all on four cores. The writer waits for room.
These times are from one run on a crowded machine, so they are only hints. They run from a change being due until it is in force, for every 50th change.

| Step | Worst time |
|---|---|
| None | 17 ms |
| A host is upgraded or taken back | 143 to 255 ms |
| A coordinator is upgraded or taken back | 37 to 453 ms |
| The same steps upward, with a kill as the new agent starts | 70 to 605 ms |
| `upgrade finish`, with the root killed during it | 564 ms |

None of the 1.48 million changes was refused, lost or made twice.
