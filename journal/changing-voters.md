# Changing the coordinators of a running cluster

**Ids.** Hosts' ids follow the founders', so an added coordinator takes one from a range of its own. No id or name is used twice, so a machine that returns
after its removal is known for what it is.

**Where the list lives.** A coordinator must know the others before etcd runs, so the log alone will not do. Each member stores the newest list that it has heard
of, and coordinators tell it on every link. A cluster file cannot say who votes: one with a founder and two added coordinators would look like a growth from one.
So a file that shows any change starts no etcd until a list has been heard.

**Adding.** A learner reads a voter's etcd to fill its archive. Once it is a voter it joins like a member with an empty disk, so there is no second way to join.

**Removing.** We first had a removed member stop as soon as it heard. The simulator then removed two in a row and lost the quorum, since etcd still counted both.
Now the member leaves etcd before it stops, and the next change waits until every voter has seen that.

**A removed coordinator's certificate** stays valid until the authority is replaced, and `remove` says so. Agents could refuse it, but etcd would not, and etcd has all of the data. etcd can refuse only
listed serial numbers, and nobody records every certificate that a coordinator was given. A revocation that covers some of them would only look safe.

**Changing an address** by the cluster file stays beside `add` and `remove`. A cluster needs all of its code before `upgrade finish`, and a lone coordinator has no other way to move.

**From one to three.**

| Option | Verdict |
|---|---|
| Stop, convert the log, and start | Writers would wait for as long as the log is large |
| Switch stores at the entry that makes the learners voters | After a kill between that entry and its copy, the learners would claim a log that lacks its end |
| **Copy the log into etcd beside the root, switch by a mark on the one disk, and log the voters afterwards** | Chosen. etcd gets the very same head, so the root keeps its epoch |

**Found by the first runs.** A newcomer read its empty disk before it had heard the list, and so refused to help found etcd. And a coordinator that had lost its disk knew
only of coordinators that were gone, and refused the links of those that were left. It now accepts any certificate that etcd would accept.

**First figures.** These are the longest times of a whole `rules insert --wait` command, one at a time, on four cores of a crowded machine. They include starting the
command, and say nothing about a heavy load.

| Step | First run | Second run |
|---|---|---|
| One to three | 75 ms | 58 ms |
| Three to five | 96 ms | 118 ms |
| Five to three, with the root removed | 67 ms | 81 ms |
