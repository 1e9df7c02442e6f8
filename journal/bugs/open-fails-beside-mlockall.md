# Making a domain can fail while another thread changes the memory locking (open)

**Found by** a tester of the fixes. 0.6.0 has it too.

**Symptom.** Beside a loop of `mlockall` and `munlockall`, about 1 open in 100 throws "cannot map the segment".

**Cause.** Not proved. The `mlock2` in `Segment::map` probably races with those calls.

**Fix.** None. Lock memory before or after opening, or open again.

**Test.** `tests/cases/host/open-fails-beside-mlockall`, marked as open.

**Cost.** None.
