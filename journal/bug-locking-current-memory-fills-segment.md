# `mlockall(MCL_CURRENT)` fills the whole segment (open)

**Found by** a reader of the manual, which stated it as a limit.

**Symptom.** An empty domain takes memory for all of its heap and records.

**Cause.** The kernel faults in every page of each accessible mapping, and the segment is one sparse mapping.

**Fix.** None. Lock with `MCL_FUTURE` before opening, or add `MCL_ONFAULT`.

**Test.** `tests/cases/host/locking-current-memory-fills-segment`, marked as open.

**On the way.** Nothing was built. Parts that are inaccessible until used would need a fault handler, since another process may be
the one that first uses them. A file that grows would be a new format. A guard page early in the mapping should stop the kernel's
pass, but Linux 6.1 has none.

**Cost.** None.
