# Making a domain could fail while another thread changed the memory locking

**Found by** a tester of the fixes. 0.6.0 has it too.

**Symptom.** Beside a loop of `mlockall` and `munlockall`, about 1 open in 100 threw "cannot map the segment".

**Cause.** `mlock2` marks a mapping as locked on fault, and then fills it unless it still has that mark. Another thread took the mark off in between, and the
mapping was not yet accessible, so the call gave `ENOMEM`.

**Fix.** That error leaves the locking as the other thread set it, and the open goes on.

**Test.** `tests/cases/host/open-fails-beside-mlockall`. It aims `munlockall` at that call, and 81 of 729 opens failed.

**Cost.** None.
