# Ten thousand tables

**Problem.** A cluster had at most 256 named tables, and one of ten rules took about 9 MB. The aims were 10,000 tables with 100 million rules, under 64 KB for a small one, and no step of a change that grows with their number.
[capacity.md](capacity.md) has the shared spans and the rule for the room. This entry has the rest.

## The slot

A slot took 928 KiB, nearly all of it for four rings that only a large or busy table fills.

| Option | Why or why not |
|---|---|
| Keep the layout, and back only the pages that are touched | 10,000 slots would take 9 GB of the heap's capacity, and a read of a hole can raise a signal |
| Give a table rings once it is large or busy | That memory would have to follow from the log. With a high threshold, a listing of a busy table would starve |
| **All new tables share one set of rings, whose entries name their slot** | The cost is fixed. The journal is short, since a sole writer could already let it overflow. A slot takes 20 KB |

A program that is linked with 0.7.0 cannot read such a slot. So the kind of slot follows from the table's id, which the log decides, and a table from before the upgrade keeps the old kind even after a reboot.

| Other change | Saves for a table of ten rules |
|---|---|
| A compiled form from 4 KB, with a short log of links | About 500 KB |
| Four threads compile all the named tables | A thread |
| The replacer exists only during a batch | 7 KB |
| The page of remembered edits begins at 1 KB | 3 KB |

The largest part that is left is the index's sieve, of 27 KB.

## What grew with the number of tables

- Each allotment rewrote the layout. That is now a list of entries, which is written anew once it has grown by half.
- Each search for expired rules asked every table. The tables now wait in a queue by deadline.
- A checkpoint, the metrics and a restart each took time in proportion to the square of the number.
- Each load counted two spans for every table's compiled form. With many tables it then dropped all those forms to make room.
- Coordinators looked up every rollback image at each tick, and told each other of all. They now look up the doubtful ones and a slice of the others, and ask only about those that they lack. Keeping only the latest 256 images would have been simpler, but a bad policy may go to every table.

## Restoring

A load waits for several flushes, and only one goes on at a time. On a crowded machine a small one took 70 ms, so a restore of 10,000 tables would have taken twelve minutes. A restore now sends each small table's image in a record, and does not wait between them.
On the same machine 1,500 tables then took 11 s. Most of that was the hand-overs between the applier and each table's builder, of which there are now fewer.

## Figures

These are single runs on four cores of a crowded machine, so the times are only rough. The first table is from `bench/placement/many BUILD 10000 10 placed`, before the last two savings above and a cut of 2 KB in the slot.

| Work | Result |
|---|---|
| Creating the tables from Python, with four threads | 44 s |
| `tables list`, `status` and `metrics` | 0.35, 0.12 and 0.24 s |
| `backup create` | 0.8 s |
| Starting every member from the checkpoint | 40 s |
| 200,000 replacements in `main`, with no other table and with 10,000 | 0.51 and 0.49 s |
| A host's memory for each table | 86 KB, and 71 KB after a start from the checkpoint |
| The memory of a host that holds 1% of those tables | 8.7%, since its fixed costs are about 60 MB |

`skip-bench 10000 CHANGED` spreads replacements at random over that many of 10,000 tables.

| Tables that change | Applying one | Skipping one |
|---|---|---|
| 1 | 0.7 to 1.4 µs | 19 to 44 ns |
| 10,000 | 7 to 15 µs | 180 ns |

## What is left

- Changes that are scattered over thousands of tables cost about ten times as much as those of one table. Each begins a batch of its own, and the profile shows no single cause, which suggests misses of the cache in the table's fixed parts.
- Loads still go one at a time, so loading 10,000 tables takes minutes.
- A deletion through the remote API lists all the tables twice.
- A coordinator keeps a file open for each different rollback image.
