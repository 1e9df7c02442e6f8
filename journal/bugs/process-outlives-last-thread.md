# A process outlived its last thread

**Found by** a tester of the clients and connectors.

**Symptom.** After `pthread_exit` in `main` it never ended, and ignored SIGTERM.

**Cause.** Only `exit` stopped the library's threads, and they kept `exit` from being called.

**Fix.** The last thread that has used the domain stops them as it ends, after waiting for what is pending. The first thread always
counts, so an ordinary program never stops and restarts them.

**Test.** `tests/cases/api/process-outlives-last-thread`.

**On the way.** A domain that the program opens itself keeps its threads until it is closed.

**Cost.** None expected.
