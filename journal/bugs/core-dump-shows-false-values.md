# A core dump showed false values for a domain's blocks

**Found by** a tester of 0.7.0.

**Symptom.** gdb showed zeros for a block, or the live segment's later contents, with no error.

**Cause.** The whole mapping had `MADV_DONTDUMP`, since the kernel fills each hole that it dumps. And by default it dumps no shared file that has a name. gdb never says that such memory is missing.

**Fix.** Each process marks the two ends of the heap that are in use, up to `Options::core_dump_bytes` each, and follows their growth. For a named domain it also sets the filter's bit for shared files.

**Test.** `tests/cases/host/core-dump-shows-false-values`, which reads the core itself.

**On the way.**

| Option | Why not |
|---|---|
| Marking the whole limit at once | A crash would fill that much of `/dev/shm`, under the processes that survive |
| Marking in a handler of the fatal signals | It could be exact. But programs install their own handlers, which take the library's place |
| Marking whatever `ulimit -c` is | It splits the mapping, so that a bare `mlockall` fills the heap |

We found no way to have both. The guard page that stops a bare `mlockall` must be the first page of each part of the mapping, and the part that is left out of a core begins inside the heap, where another process may allocate at any time.
So with `ulimit -c` above 0, a program that bypasses the library's `mlockall` needs `MCL_ONFAULT`, or `core_dump_bytes` of 0.

**Cost.** A dump fills the holes in what is marked: 18 MiB of margin, and any spans that were given back. Memory past the limit still shows false values, and so does what another process has added in the last half second beyond the margin.
