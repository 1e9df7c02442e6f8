# A reserve that only just fitted made later allocations fail

**Symptom** `Domain::reserve` succeeded, and then `allocate` gave `memory_full`, though nearly all the reserved memory was unused.

**Cause** Each block has a state of 8 bytes in the side table, which was committed only as its span was cut up. The reserve had taken the room for that.

**Fix** A reserve also commits each span's first 8,192 states, which is all that blocks of 256 bytes or more need. It cannot know the blocks' size. So an allocator that finds
the file system full gives back the highest reserved span, and tries again. Refusing any reserve that lacks room for the smallest blocks would have asked for half as much again.

**Test** `SmallFileSystem.AReserveThatOnlyJustFitsLeavesRoomForTheStatesOfSmallBlocks`.
