# The library's threads aborted a process whose `malloc` failed

**Found by** a tester of the host library.

**Symptom.** A process that called nothing ended when another process stalled or retired a block.

**Cause.** No library thread caught `std::bad_alloc`.

**Fix.** The housekeeper, the handler threads and the log need no memory to go on. Closures' batches are used again. The sweeper skips a look for empty spans.
The stall detector keeps a report for a later patrol, and settles a stall only once its report is made.

**Test.** `tests/cases/host/library-threads-abort-when-malloc-fails`.

**Cost.** Reports wait until there is memory. A listener that itself throws `std::bad_alloc` misses that report.
