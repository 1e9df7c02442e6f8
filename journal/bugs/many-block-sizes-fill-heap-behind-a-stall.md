# While frees are held, old versions of many block sizes could fill the heap

**Found by** a tester of the clients. 0.4.0 has it too.

**Symptom.** A reader stalls, and one rule of a small table is replaced with blocks of ever other sizes. With a heap of 128 MiB, every replica reports
`replica-failed` after about 60 sizes, far under the room and the cap. Writers get `kUnknown` until the stall ends. The changes are then applied, and
nothing is lost.

**Cause.** Each size takes a span of 2 MiB. The room counts none for a size whose last rule has gone, though its old version still pins one, and the cap is
charged only the block's share. So up to about 200 MiB are counted nowhere. A table that is that far under its room is safe.

**Fix.** Such spans count as held room until the log says that their frees may run, as [those of deleted tables](deleted-tables-fill-the-heap-behind-a-stall.md) do.
A rule that goes back and forth between two sizes holds only two spans.

**Test.** `tests/cases/classifier/many-block-sizes-fill-heap-behind-a-stall` and `HeldFrees.*`.

**On the way.** Setting a span aside for every size leaves a heap of 256 MiB no room. Writers cannot charge the cap for new sizes, since they do not know of
each other's charges.

**Cost.** As for deleted tables.
