# The example hash table stayed frozen when the file system was full

**Found by** a tester of the host library.

**Symptom.** On a file system of 128 MiB, every update and erasure was refused for good.

**Cause.** It compared the room for growing only with the heap, froze every bucket, and then could not build the new table.

**Fix.** It reserves that memory first, and does not grow if it cannot.

**Test.** `tests/cases/host/example-hash-table-frozen-when-shm-is-small`.

**Cost.** Each growth takes its whole estimate of memory, at least 16 MiB.

**Later.** [The map](../concurrent-map.md) replaced this example, and `tests/cases/host/map-is-filled-in-a-small-file-system` replaced its case.
