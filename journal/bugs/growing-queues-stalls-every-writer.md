# Growing the pool of queues stalled every reader that writes

**Found by** a test: the seeded runs of the shared fault workload, in two of six runs in `.ci/run`. It was a regression of the spare queues for a full file system, and never released.

**Symptom.** At the start of a run about 1,500 healthy readers were named as stalled, and a third of the replacements outside faults were not made. In short runs the slowest
free took up to 830 ms, and mostly over 50, against 4 to 14 ms on 0.4.0.

**Cause.** A writer that finds no queue commits the next one's memory, and tries again if another got that queue. With the spare ones each try committed nine queues. A
profile showed 200 threads in `madvise` on four cores, spinning for the lock of pages that were already there. Readers that replace rules did so inside their sections.

**Fix.** A handle remembers how many queues it has committed, and commits only those beyond. The slowest free was then 6 to 19 ms in 16 short runs.

**Test.** `tests/cases/host/growing-queues-stalls-every-writer` counts the requests for each page: up to 11 without the fix, and 3 with it.
`tests/harness/runner/fault-runs` shows the stall itself, in some runs.

**On the way.** The first failure was put down to a busy machine, since two quiet runs of its seed passed. Taking out the long slice, a nap, the guard page, the spare desks and the
earlier takeover of the turn changed nothing. Only a profile by slices of time showed it.

**Cost.** None.
