# Another user's file aborted the metrics server

**Found by** a tester of segments.

**Symptom.** It also made `status` and `down` fail.

**Cause.** `Domain::list` threw on a file under a lease.

**Fix.** It passes over another user's file that is under a lease.

**Test.** `tests/cases/host/other-users-file-aborts-metrics`.

**Cost.** None expected.
