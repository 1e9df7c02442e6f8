# A housekeeper that ran no frees left writers' grace periods waiting

**Found by** a tester of the host library, before any release had the fault.

**Symptom.** Beside `gracetree watch --no-frees` and 1,000 stopped guards, `poll()` and `collect()` took 0.5 s in place of 0.1 ms.

**Cause.** A writer [leaves most places](writer-without-housekeeping-reads-every-place.md) to any housekeeper, but one that runs no frees could
not be called, and never ticked.

**Fix.** Such housekeepers sleep on a word in the header. The writer calls them, and they see the grace period through.

**Test.** `tests/cases/host/poll-waits-half-a-second-beside-no-frees-watcher`.

**Cost.** One system call in a grace period that a writer leaves to others. The word lies in padding, so the segment's version stays 3.
