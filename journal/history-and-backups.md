# History and backups are a checkpoint and the log after it

## The problem

At 50,000 changes a second a host forgot who had changed a rule after 11.5 s, and no old value was kept anywhere. The only backup was `rules list`,
which copies one table without its revision or the settings. Two tables that were listed one after the other were not of one moment.

## The design

The coordinators already write checkpoints, and are given every batch. Keeping those for longer gives the state at any moment by a replay, so old values
need no second store. One folder format, a *recording*, serves as a coordinator's history and as a backup.

| Part | Where it runs | What it does |
|---|---|---|
| `Keeper` | A background thread of each coordinator | Appends the batches that the replica is given, and makes hard links to loaded files and to some checkpoints |
| `Server` | A background thread for each reader | Sends a checkpoint, a file, or the log from a point on |
| `BackupWriter` | The command | Copies a checkpoint from a standby, and then follows any coordinator's history |
| The replay | The command | Feeds a private compact replica through the `Replica` interface, as an agent would |

The event loop only puts a pointer into a queue. Checkpoints stay opaque to everything but the replica, so a new field in a table's image needs no change here.
Files are named by their SHA-256, and each batch bears the hash of all before it. So one checksum on the index vouches for the whole folder.

## The options

**Where a backup gets its state.**

| Option | Result |
|---|---|
| List each table on a host | The tables are not of one moment, and a list starts again when it falls 65,000 edits behind |
| Have the local agent fetch a checkpoint, and copy its file | The host's disk needs room for it, and its agent does the work beside the readers |
| **The command dials a coordinator with the member's certificate** | Chosen. No host's agent takes part, and a full destination harms only the command |

**Where a follower gets the log.** The store trims the log as soon as two coordinators have a checkpoint, which for a small table is every few seconds. A follower
that reads the store would keep finding gaps, and would share the lone log's lock with commits. A follower that held the trim back could fill the log. So it reads the history,
and the store is read only to fill what a restarted coordinator has missed.

**How a restore gets into the log.**

| Option | Result |
|---|---|
| Put the checkpoint into the new coordinators' folders before they start | It needs a step on each machine. The checkpoint also holds the old log's positions, sessions and held room |
| One switch that replaces every table | It is atomic. But a replica has no way to judge its room, or to build it beside the applier |
| **One load for each table** | Chosen. The log judges the room as usual. A load of an image that has a revision, into a table at revision 0, takes that revision |

Several loads are not atomic. So a mark in the log says that they are going on, and tells the next run which state was being restored. The first mark was an empty table, which had to
make way for the last of 256 tables.

**Old values.** Storing each rule's old value with its change would make the history several times larger, and put work on the applier. A query replays instead, and reads the
rules of the wanted numbers before and after each record that names them. Every other record takes the replica's short path.

**A revert's condition.** A table remembers only its latest edits, so a condition on an old revision would often be refused as too old. The revert therefore replays to the log's end to look
for a conflict, and its edits ask only that their rules are unchanged since that end.

**Gaps.** A history with gaps would have to prove that its earlier part belongs to the live log, and not to one that was given up. An unbroken chain of hashes needs no
such proof. So a history that meets a gap starts again. At first that was all, and after each coordinator had been away or replaced in turn, the history was gone.

| Option | Result |
|---|---|
| The keeper fills the gap before it goes on | A follower or a query gets nothing from this coordinator until gigabytes have been copied, or while a peer hangs |
| Start again, and copy everything earlier from a peer | Up to 4 GiB cross the network for a gap of seconds, and the coordinator's own copy is gone meanwhile |
| **Start again, and extend the old part in a folder of its own** | Chosen. A `Mender` thread appends a peer's log to it until it reaches the new part's first hash. The keeper then renames its files in. A new coordinator's old part begins with a peer's checkpoint |

The mender asks again until every other coordinator has answered, and copies only what fits in `history_bytes`.
In its first test the keeper waited 30 s for a loaded file that its replica had skipped by fetching a checkpoint. It now stops waiting once there is such a checkpoint.

**Flushes.** The history is flushed every 2 s, and not with each batch, since it would compete with the log's own flushes. After a kill, the batches that were only written are
taken in again by their hashes. After a power cut they come from the log, unless that has been trimmed. A small table is trimmed every second or two, so a lone coordinator often lost its whole history that way.
Now a new checkpoint brings on a flush, and a coordinator offers the root no checkpoint that is past its flushed history. Once the log is half full it offers them all, so a keeper that hangs cannot fill the log.

**A backup's time.** A checkpoint may hold changes that were logged after the command began. So the command asks the history when the log ended at the checkpoint's point, and states that time.

## Watches and servers

A watch that finds a gap in its host's ring replays the history in a thread, for up to 32 MiB of changes, and then frees the replay. So a slow watcher holds no copy of the tables.
Meanwhile a server sends no empty message, since clients take one as a sign that the server has the next change. With those messages, a watch that was too old was retried for ever.

A backup through a server is made in the host's folder, and then sent file by file. The client renames its folder into place at the end. It cannot follow the log.

## Figures

These come from one run of `bench/backups/run build/release --rules 5000000` at 848fad86, on four cores of a busy machine, with the cluster that `gracetree up` makes.
A writer made 50,000 changes a second during the backup. The aims for a backup and a restore are set for 43 million rules, and nobody has run that size yet.

| Work | Result | Aim |
|---|---|---|
| A backup of 5 million rules | 0.96 s | 30 s for 43 million |
| A change until it is in force, at p99: with no backup; during that one | 2.4 ms; 3.4 ms | 15 ms |
| Verifying the backup | 0.76 s | |
| Restoring it; loading the same number of rules from text | 2.38 s; 3.57 s | Twice the load |
| The history's log, for each change; for 30 minutes at 50,000 a second | 17.9 bytes; 1.5 GiB | Within the default of 4 GiB |
| One rule's history among 10 million changes to a million rules | 4.82 s | 5 s |
| Listing the middle revision of those | 2.85 s | |
| Reverting the last revision | 5.13 s | |

The checkpoint that the history keeps, and any loaded files, take room besides the log. A query replays the history, so its time grows with the history's length.
Making a batch's records in runs of 512 in one reused vector, and not all at once, took 2% to 18% off a query's CPU time in four pairs of runs on a busy machine.
The delay of `--follow` has not been measured, and neither has what keeping the history costs a coordinator's commits.
