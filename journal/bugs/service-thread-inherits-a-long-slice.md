# A library thread inherited a reader's slice of 100 ms

**Found by** a reader of the code.

**Symptom.** A housekeeper or worker that a reader started while it took turns had that reader's slice, and not the usual 2.8 ms. Linux then lets it take a busy core later when it wakes.

**Cause.** `pthread_setschedparam` resets the policy, and keeps a slice that was chosen.

**Fix.** A service thread whose starter has `SCHED_BATCH` asks for the usual slice.

**Test.** `Inheritance.AServiceThreadDoesNotGetTheLongSliceOfAReaderThatStartsIt`.

**Cost.** One system call at each start of such a thread, and two more after that starter.
