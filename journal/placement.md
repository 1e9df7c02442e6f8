# Placing tables on some hosts

## The problem

Every host held every table, so a host's memory and its catching up grew with the whole cluster's rules. Leaving a table out is easy for lookups. It is hard for three other things.

- Every member gives every verdict, and the verdicts of one table depended on the size of all the others, through the room, the counters and the count of tables.
- A host that gains a table needs its present rules, while edits go on.
- A checkpoint was one stream, which a host had to read from its start.

## The room: an allotment in the log

A placed table has an allotment of bytes, counters and perhaps a place for a rollout's second side. Other tables are judged as if it used all of that. Its own changes are judged by that alone, and only by its holders.
So each verdict still follows from the log, and a host needs to know nothing about a table that it lacks.

| Option | Why not |
|---|---|
| Require a quota, and reserve it | A quota limits rules' sizes and not the footprint, and a load needs both tables at once. Operators would have to guess, and most of the room would lie idle |
| Let each record carry the table's size | The writer cannot know the size at the record's place in the log |
| Add up the allotments for each host | The log knows no host's site, and coordinators hold everything anyway. A heap is only address space until it is used, so one sum serves. The client checks the hosts' real memory before a move |

Clients raise the allotment by a record that goes just ahead of the change that needs it, so no change waits. Lowering takes two records, because a host that lacks the table cannot judge whether it fits a smaller allotment.
The first lowers the ceiling, which stops growth. The client then reads what the table uses, and the second releases the rest, unless the ceiling has moved since. Released room counts as held until frees pass the record.

The rollout of a placed table is known only to its holders, since its verdicts depend on the table. Its hidden table's id comes with the allotment, so all members still count tables alike.

## Gaining a table

The simple way is to move the host to a checkpoint, as for one that has fallen behind. That stops its applier for as long as a coordinator takes to write one, and so holds up emergency rules and frees in every table.

Instead the host keeps the table's records from the start of an attempt, and asks for a checkpoint from that position on. A thread of its own builds the table in a vacant slot.
The applier then makes the kept changes in slices, and one store reveals the table. An agent that is killed meanwhile leaves a vacant slot, which its successor empties.
A load, a step of a rollout or a new quota cannot be made later, so it means a new attempt. One attempt takes all the tables that a host awaits, since each may cost the coordinators a checkpoint.

A table keeps its slot when it leaves, so that old handles work again when it returns. A table that a host has never held has no slot there, which saves 0.9 MB for each.

## Checkpoints

Each placed table has a section at the snapshot's end, and an index follows. A host reads the start, the index and its own sections, and fetches only the chunks that those lie in.
An index at the front would need every section's size first, and so a copy of the largest table in memory. Separate files would have changed how checkpoints are pinned, mended, shelved and backed up.

Such a host stores nothing, so it cannot serve others, and asks a coordinator directly. That is a cost in a large cluster whose hosts all start anew at once. Reading the common start through the tree of sources would remove it.

## Figures

These are from `bench/placement/run BUILD 100 100000` at 3979aa3a, with one coordinator and two hosts on a quiet machine of 32 cores. It ran once. The times include the command's start.

| Work | Result | Aim |
|---|---|---|
| Memory of a host that holds 1 of 100 tables of 100,000 rules, and of one that holds all | 81 MB and 1,913 MB, or 4.3% | 3%: **missed** |
| What they fetch of a checkpoint | 6.3 MB and 197 MB, or 3.2% | 3%: **missed** |
| Moving one of those tables, there and back | 2.2 s and 1.3 s | |
| Aborting a rollout of a million rules, until it is in force (ten times, in two runs) | 17 to 26 ms | 1 s |

Both misses come from fixed costs. The two hosts imply about 60 MB for a host with no table, and about 4 MB of chunks that lie at the edges of what it reads. Larger tables should meet both aims, but the run with a million rules in each was stopped unfinished at 380 s.

`skip-bench`, on a crowded machine, took 24 ns to skip a replacement and 430 to 660 ns to apply one. The aim was a fifth.
`rules apply` of two million replacements in `main` took 2.24 to 2.75 s in four runs, and 2.23 to 2.77 s under release 0.7.0.

## What is left

- A change with a handler is refused for a placed table, since the host that runs a handler might not know the verdict. The client checks this, so one that is on its way when a table is first placed may lose its handler.
- A client that is killed between a load and the release leaves the table's allotment large, until the table's next load or deletion of a rule.
- [many-tables.md](many-tables.md) has how the limit of 256 named tables was raised.
