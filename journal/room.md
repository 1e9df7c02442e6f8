# A room that every replica can keep

Records from before feature level 0.8 are still judged as this entry says. [capacity.md](capacity.md) has what replaced it.

**Problem.** A change is judged by figures that follow from the log, and must then fit on every replica. Those figures counted live
bytes. The heap also holds the ends of spans, holes, old indexes and old versions, and three kinds of history stopped whole clusters.

| Option | Why or why not |
|---|---|
| Restore a snapshot when the heap is full | It assumes that nobody reads, and needs the very memory that is missing |
| Let the writer send a smaller room | It cannot see the deletions that are on their way |
| Only move rules when the heap is full | It does nothing for the ends of spans, and would make every change of size a failure first |
| **Count spans by the peak of each size** | It follows from the log, and covers holes and ends. The peaks go into snapshots |
| Also count a cap's worth for each size | It would be a true bound, but five sizes would leave a table no room at all |
| **Move rules as well** | It covers what the peaks cannot: new versions land wherever a member has a hole, so held frees spread each size over up to a cap more |

A peak falls only at a load. Lowering it when a size empties looked safe, but the next few blocks may land in any of the empty spans.

Counting begins at the first record of format 4, from the table as it then is. So a replica that 0.4.0 left, one that restores an old
checkpoint and one that replays the log all agree, and a stored record is judged as it was.

Packing needs no new call in the heap. Fillers take every free block of one size, those below a line are freed, and copies can then land
nowhere else. It runs from a record's second failure for a full heap on, and is repeated with each try.

Packing alone was not enough. With batches as large as the cap and rules of several sizes, 33 of 40 random histories still stopped: the
blocks that a batch had retired pinned its spans, and were freed only after it. So a host whose replica fails now passes the records before
that one, and their frees run. Each record then has the whole cap to itself, and the judge checks that it fits there, span by span. The same
histories then showed a packing that stopped after its first 256 moves. None of 60 stops now.

**What is left.** While frees are held, packing frees nothing, so the replica uses an [overdraft](bugs/change-waits-for-held-frees-near-the-room.md). A client of 0.4.0 sends
records of format 3, which are judged as before.
