# A restore under a running process went unnoticed

**Found by** a reader of the journal.

**Symptom.** The restore erased a reader's place. The reader went on, and writers were admitted that did not wait for it.

**Cause.** An opener trusted any file that was in use, and nobody looked again after opening.

**Fix.** Each handle locks a byte that names its opening, and an opener refuses a file whose bytes do not know one of those. A handle also checks its sentinel's word at each patrol, new processor and close. If that has changed, it marks the file as torn and ends its process.

**Test.** `tests/cases/host/restore-under-a-running-process`.

**Cost.** One more lock for each handle. Linux cannot bar writes to a file that others must open for writing, so a process runs unprotected until its next check.
