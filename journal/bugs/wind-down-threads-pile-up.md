# A slow deleter made the library start a thread for each that ended

**Found by** a tester of the host library, before any release had the fault.

**Symptom.** After `pthread_exit` in `main`, a server with a thread for each request had up to 1,900 threads while one deleter blocked.

**Cause.** Each time that the count of users fell to 0, [a new thread](last-user-cannot-be-joined.md) began to wait for the pending work. It also
had the ending thread's cores and policy.

**Fix.** One thread at a time does so, and looks again for each request that came meanwhile. It starts as the helpers do, on the housekeeping cores.

**Test.** `tests/cases/api/wind-down-threads-pile-up`.

**Cost.** None expected.
