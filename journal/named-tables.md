# Named tables

With one table, a policy load deleted a live mitigation, a rollback revived a withdrawn one, and `--if-revision` never succeeded beside another writer.
The aims were 256 tables, under 1 MiB for an empty one, and nothing added to the main job.

## Where a table lies

| Option | An empty table takes | Verdict |
|---|---|---|
| A table id in each rule's key, in one index | Nothing | A load is one swap of a root, so a load of one table would rebuild them all |
| Regions, as `main` has | 2.7 MiB: eight desks of 256 KiB, the trail and the replica's state | Too large, and 256 tables would use all of a domain's 1,024 names |
| Two heap blocks, with one desk | 0.96 MiB | Chosen. A cluster's table has one writer, whose turn is never taken |

A slot keeps its blocks for good, since any process may still have a handle. Each lookup ends by comparing the header's occupant with the handle's id, in the line that it has read already.
Ids are never used again, so a change or a load that was on its way cannot reach a later table of the name.

## The rest

- All the tables of a replica share one processor. One for each would have taken 256 of the readers' places.
- A record is judged against the room less what the other tables count. That sum follows from the log, and is kept as tables change.
- A snapshot is the plain image of `main` until a table has been created. A restore replaces each table beside its live one, and empties the others only after it has run short.
- Records in a row for one table are prefetched together, so a stream for `main` takes the same path as before.

## Figures

One host and its coordinator on 3 busy cores, one run each. `rules apply` of a million replacements took 1.33 s with 2 tables and 1.34 s with 257.
`tables create` takes 25 ms, which is the command's start. A table of one rule takes 5 MiB of memory and counts for 9, since each has spans of its own. 256 of them use most of the default room.
