# A full heap was reported as a full file system

**Found by** a tester of frees and the heap.

**Symptom.** `memory_full` with gigabytes free.

**Cause.** The allocator inferred it from any spare span, which a rival might just have freed.

**Fix.** It gives `memory_full` only if a commit failed in that very call.

**Test.** `tests/cases/host/full-heap-reported-as-full-file-system`.

**Cost.** None expected.
