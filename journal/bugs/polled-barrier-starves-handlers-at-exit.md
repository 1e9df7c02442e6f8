# A barrier that was polled during exit did not get its handlers run

**Found by** a reader of the code.

**Symptom.** A static destructor polled `barrier(0)` for 21 s. No release had this.

**Cause.** During exit a handler begins only while a barrier waits, and this one never waited.

**Fix.** During exit a barrier waits for at least 20 ms before it times out.

**Test.** `tests/cases/host/polled-barrier-starves-handlers-at-exit`.

**Cost.** Those 20 ms.
