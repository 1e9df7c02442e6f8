# The example hash table froze when its reserve took the last of the file system

**Found by** one failure of `example-hash-table-frozen-when-shm-is-small` on a loaded machine.

**Symptom.** Every erasure was refused, with 21 MiB of 128 in blocks. The table was refused as early on 3 of 15 file systems of 92 to 134 MiB, each time with no page
left there and over 35 MiB of the heap empty.

**Cause.** `reserve` commits spans, but not their blocks' states, which are committed as each span is cut up. A reserve that only just fitted left no page for those, so
the growth failed with buckets frozen. How much room is left at that moment depends on how much of the earlier tables the sweeper has given back, and so on the load.
Reserved spans past the heap's frontier are never given back, so the failure can last.

**Fix.** Before it reserves, the table asks for a sixteenth and one span more, with an extent that takes no memory. None of 59 sizes then failed.

**Test.** `tests/cases/host/example-hash-table-reserves-the-last-of-shm` steps the room by 32 KiB. Without the fix 6 of its 225 tables refuse an erasure.

**Cost.** The table stops growing a little sooner. Any other caller of `reserve` must still leave that room itself.

**Later.** [The map](../concurrent-map.md) replaced this example, and `tests/cases/host/map-is-filled-in-a-small-file-system` replaced its case.
