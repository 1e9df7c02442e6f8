# The concurrent map

**The problem.** A data plane needs a flow table, and the library had only an example. That had no iteration, bursts or shrinking, and it grew by rebuilding itself whole: 5.5 s at 20 million keys.
The table must also survive a writer that is killed at any instruction. The one crash-safe step that the library has is a swap of one slot, which can publish up to 64 blocks and retire 16.

**The floor.** A lookup in a table that is larger than the cache costs at least one miss, for the entry. `cds_lfht` pays one for the bucket and one for each node of the chain. `rte_hash` pays one for the bucket and one for the key.
So the aim was one miss that must go to memory, behind an index that is small enough to stay in the cache.

| Design | Verdict |
|---|---|
| One array of buckets that moves to a larger one a bucket at a time | Every bucket must be frozen by a copy, and every call must handle a table that is half moved. The large array is an extent, whose memory can take far over 10 ms to get. Not built |
| A trie whose leaves split into nodes | Growth is one swap, but shrinking must freeze the children. A fanout that fits one swap gives three more dependent loads at 20 million keys. Not built |
| Entries that change in place, under a version | Readers would retry, a pointer would not stay good for a section, and a killed writer would leave an entry half written. Not built |
| **16,384 parts, each an immutable directory of immutable leaves** | Chosen |

A change copies its leaf and its directory, and swaps the part's slot. Splits and merges are changes of the same kind, so there is no frozen state, no helping, and nothing for a killed writer to leave.
The directories use linear hashing, so each grows by one leaf at a time. The price is the copy of the directory, which is 1.4 KB at 20 million keys and grows with the map.

A directory's element has a bit for each of the leaf's 64 positions. A count of bits then gives the entry's exact place in a leaf with no gaps, so a lookup reads one line of the leaf, and most lookups of absent keys read none.
The directories take a little over one byte a key.

**Results.** [performance.md](../docs/performance.md#the-map) has the figures for uneven keys. They come from a machine with a load of 50 to 150, and a quiet one has yet to be tried. With even keys, the medians of single lookups and of bursts were,
in millions a second, 7.7 and 25.9 at a million keys, against 2.9 and 2.9 for `cds_lfht` and 4.1 and 18.8 for `rte_hash`. At 20 million they were 5.9 and 23.3, against about 2.3 and 2.3, and 2.3 and 6.8.
One run of `cds_lfht` at 20 million keys did not end within its 70 s. Only this design was built, and it has not been profiled or tuned.

Our first figures for `cds_lfht` were half as high, and unfair: its automatic resizing had not caught up 3 s after the last insertion. The benchmark now resizes it by hand. With a size that is no power of two, that call never returned.

**A full heap.** Erasing needs new blocks too, and it took three tries to make that safe and quick. The test fills a small file system and then erases every key.

| Rule | Result |
|---|---|
| Growth leaves one spare block of its size, and an erasure falls back to any larger size | Finding that a full heap lacks a size takes milliseconds, and nearly every erasure did so. Emptying 128 MiB did not end in 2 minutes |
| The same, but a size that was lacking is tried last | Erasures used up the spare blocks of the largest size, and one in 1.7 million was refused |
| **A block of another size than the one that it replaces must leave two spare. Otherwise the old size is kept** | Each size always has room for one change. A thread that has met a shortage waits for its own frees before it changes the map, which is far quicker than a search that fails |
