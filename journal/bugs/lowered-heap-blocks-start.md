# No member started after the heap was lowered to fit a small table

**Found by** a tester of the operator's tools.

**Symptom.** `up` failed with "the heap is full", although the table took 8 of 64 MiB.

**Cause.** A small load caused no checkpoint, so each start first built the large table that it had replaced.

**Fix.** A load over a large checkpoint is followed by a new one at once. The message for a domain that is too small names
`--drop-replicas`.

**Test.** `tests/cases/classifier/lowered-heap-blocks-start`.

**On the way.** A table that is large only through `--rule-bytes` has a small checkpoint, and is still built at a start. The way back is
then the old `heap_bytes`.

**Cost.** One checkpoint after each such load, of the new table's size.
