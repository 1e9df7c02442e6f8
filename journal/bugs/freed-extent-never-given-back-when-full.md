# A freed extent's memory was not given back on a full file system

**Found by** a tester of frees and the heap.

**Symptom.** Writers got `memory_full` for good.

**Cause.** Giving a span back claims it through a state word, and an extent's tails had no page for one.

**Fix.** Each tail gets that page with the extent. When the file system is nearly full, the sweeper also keeps no empty spans,
which frees the room for extents that an earlier release made.

**Test.** `tests/cases/host/freed-extent-never-given-back-when-full`.

**Cost.** 4 KiB for each 2 MiB of an extent, with `Backing::later` too.
