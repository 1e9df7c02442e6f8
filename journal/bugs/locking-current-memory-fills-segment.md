# `mlockall(MCL_CURRENT)` filled the whole segment

**Found by** a reader of the manual, which stated it as a limit.

**Symptom.** An empty domain took memory for all of its heap and records.

**Cause.** The kernel faults in every page of each accessible mapping, and the segment is one sparse mapping.

**Fix.** The kernel leaves a mapping at the first page that fails, and locks the rest as it is used. So an unused page near the start is a guard
page. Linux has those for files from 6.15 on; [a later fix](locking-fills-a-split-mapping.md) covers the rest.

**Test.** `tests/cases/host/locking-current-memory-fills-segment`. `locking-fills-segment-before-linux-6-15` refuses the guard as an earlier kernel
does.

**On the way.** An earlier kernel has no way to make a page fail early in a file's mapping without splitting the mapping, and the kernel goes on with
the next part. Parts that are inaccessible until used would need a fault handler, since another process may be the one that first uses them. A
poisoned page (Linux 6.6) needs `userfaultfd`, which sandboxes forbid; it was not built.

**Cost.** `fork()` copies the page tables of a mapping with a guard, as it does those of private memory: 26 to 40 ms for each GiB of small pages that
the process has touched, on a loaded machine, against 0.13 ms in all before. Huge pages add little, and `posix_spawn` copies nothing.

That cost stays. A probe tried the one way around it that we know: `MADV_DONTFORK`, with a handler that maps the file again in the child. These are three
forks each, with 2 GiB of small pages.

| Mapping | The parent's time, ms | A child of `_Fork()` reads it |
|---|---|---|
| No guard | 0.09 to 0.21 | Yes |
| A guard | 37 to 59 | Yes |
| A guard, mapped again in the child | 0.15 to 0.26 | It crashes |

A child that runs no handlers would crash on any pointer into the heap, and so would a program's handler that runs before ours. A slow fork is the lesser fault.
