# Whole structures, extents, and memory that goes back

## The problem

A policy load builds a second table of 43 million blocks and swaps it in. 0.3.0 had two ways to make a block: a draft, of
which a thread holds 64, and `keep`, which leaks when its caller is killed. Retiring the old table block by block would
take 12 times the cap and 2.7 GB of queue entries. An index could only be a region, which is never freed.

## Which blocks belong to a structure

| Option | For | Against |
|---|---|---|
| A list of the blocks, kept by the builder | Simple | The table is edited after it is published, so every replacement would edit the list too, crash-safely |
| The application walks it, in a handler | No new records | A half-built structure cannot be walked, and each application must make its walk resumable |
| A tag in each block's state word, whose holder field is unused while the block is live | No memory is set aside; allocation is unchanged | A sweep reads the whole side table, however small the structure. The new table's blocks fill the old one's holes, and pin nearly every span of it |
| **Spans of its own** | A sweep reads only its own spans, which then come free whole | 2 MiB for each size in use. A writer's cache needs a shelf for each structure |

None of the losers was built.

## When a structure ends

The first sketch gave a structure a state of its own (building, published, retired), with calls to publish and retire it.
Each change of state then had to be atomic with a swap of a slot, which meant a second kind of intent for adopters.

Instead a structure lives exactly as long as one ordinary block, its root. Its record holds the root's block and version,
and anyone can see from the side table whether that version has been freed. So `replace`, gates, handlers, adoption and
the cap needed no change, a killed builder is just a dropped draft, and structures nest for nothing.

## The sweep and single frees

A version makes a sweep's swap and a single free's swap exclusive, so nothing is freed twice. That is not enough: if the
sweep won, the single free's handler would never run, or would run before its gate opened. So the sweep waits until no
dead writer's intent and no queue names one of its blocks. It runs on a thread of its own, since a housekeeper that swept
for a second would hold every other free for that second.

## Extents

An extent's later spans only name their head. They are in use while the head's one block is, so claiming, freeing and
adopting an extent are the same single swaps as for any block. Giving a span's memory back uses the same trick: the
sweeper allocates the span as a draft, punches the hole and drops the draft. A state `releasing` in the span's word would
have needed its own proof of death.

One order matters. A span's memory is committed after the span is seen empty and before its word is swapped. Committed
earlier, as 0.3.0 did, it could be punched in between, and a full file system would then raise SIGBUS.

The first sweeper gave spans back as fast as it could. On 16 virtual machines, retire-to-free across hosts was ten times its
usual for 35 s after one 12 GB table had replaced another, though not after a first load. That was not profiled, but giving
back is the only long job that follows a sweep. It is now paced, to 100 MB a second and a fiftieth of the sweeper's time. The
machines' run was not repeated.

## Queues

A writer that let go of a queue with entries in it could only take an empty one. So behind a long section, a fourth kind,
a short-lived processor or `offline()` took 32 KB for each retirement. A writer now takes over a queue that has room, if
its kind is the same and none of its gates is later than the writer's own. 20,000 such retirements take under 8 MB, where
a queue each is 650 MB (`tests/host/heap/queues_test.cpp`).

A block of 16 bytes also holds an entry of 64, so it now counts as 64. Counting both would bound the sum exactly, but would
refuse for ever a block as large as the cap, which works today. Empty queues keep their memory: a paused consumer may still
read one, and reading a hole on a full file system is fatal.

## What is left

A region or `reserve` is refused before it takes anything, from the file system's count of free space. If another program
fills the file system during the call, what was taken stays with the domain. `fallocate` would undo it, but takes small
pages, which then have to be copied into huge ones.

## Planted bugs

The tests caught a sweep that ignores queued frees, and a span whose memory is given back after its draft is dropped. The
kill-and-pause test missed a sweep that frees without checking versions, since a resumed sweeper seldom finds its few
blocks in use. So a test now overtakes a sweep on purpose, and catches that and a missing check of the record.
