# Huge batches swelled a host's memory by up to its cache's size

**Found by** The audit's check `bounded`, in `cluster-torrent` with seed 396148.

**Symptom** A host's agent moved between 60 and 107 MB. In three runs the second half's median was 11 to 24 MB over the first's, where 18 are allowed.

**Cause** A frame of 8 MiB has pages of its own. The small frames that it pushed out of the cache went back to the heap, which kept their pages.

**Fix** A host packs a frame of 4 MiB or more into small blocks once the next has come, as the root does with all frames. The blocks use the heap's holes.

**Test** `ProtocolCodec.ASharedCacheKeepsSmallFramesAliveAndPacksHugeOnes`. In one run with that seed, hosts stayed between 64 and 77 MB, and the medians differed by at most 1.

**Cost** One more copy of such a frame, and another for each child that has yet to be sent it. That was not timed.
