# Thousands of handles in one process kept every core busy

**Found by** the test run.

**Symptom.** Opening 4,096 handles of one domain, beside 250 blocked handlers, took 165 s on all cores. Near 0.6.0 it took 16 s.

**Cause.** There were three.

- Each new sentinel closed its copies of the process's first 64 descriptors. For each that was the segment's, the kernel went through all of the file's locks.
- When the roll call was late, every handle's patrol woke every housekeeper of the process, which made it later.
- Every handle looked up each blocked thread in `/proc`, even for a report that it would give to nobody.

**Fix.** From its fifth handle of a file on, a process uses higher descriptors. A patrol wakes at most four housekeepers. A report is dropped at once if it has no
listener and needs no line in the log.

**Test.** `Night.UndoneWorkWakesFewOfManyHousekeepers` and `Night.ManyHandlesLeaveTheFirstDescriptorsAlone`.

**Cost.** None. An open still takes time in proportion to the open handles, for its locks and for the hole that it makes. So those 4,096 take about 80 s of one core.
